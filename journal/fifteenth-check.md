# A fifteenth check: sound that is fetched again, and tombstones

[The recorder](../tools/recorder/README.md) ran on 4f250697, on four cores with seed 1, 20 or 30 viewers and 5 or 6 senders. Then [the detour's fix](bug-a-detour-takes-a-moment-of-a-recorded-voice.md) and [the restore's](bug-a-restore-beside-a-dead-bucket-undoes-cuts.md) were read, and probed on virtual time.

## The runs

| Scenario | The recorder's stalls over 50 ms | `recording_whole` checked | Outcome |
|---|---|---|---|
| `air-cuts`, beside builds and other tests | 219 | 25,004 | 134 breaches of time limits, and one caption with no translation |
| `upgrade-recorded` from fc06ac9b, likewise | 695 | 481 | Hundreds, with relays `overloaded`. A recording took 52 s to be ready, and three playbacks did not finish. |
| `muted-beyond` | 1 | 1,157 | Held |
| `studio` | 0 | 4,203 | Held |
| `upgrade-recorded`, on quiet cores with fewer clients | 3 | 16,520 | Held |
| `air-cuts`, likewise | 0 | 23,289 | Held |
| `drains` | 0 | 9,245 | Held |

The first two say nothing of time limits. No run broke `recording_whole`, or had a sample that was damaged, repeated or off air.
The earlier release was not starved in the same way, so we cannot say whether fetching sound again makes that worse.
The caption was posted 0.6 s after the translator's process began, and the recorder does not wait for that to join.

`upgrade-recorded` wanted a scene refused beside the earlier release, which is right only for 0e3df26c. It now asks that release first, and wants a refusal or a confirmation to match.
Its senders state no colour space, so it has no new piece. The `Parse` of fc06ac9b and of 0e3df26c was given one, and read all its samples.

## What was wrong

| Fault | Fix |
|---|---|
| After a cold start, a damaged `recording.json` that the ledger did not know, such as another cluster's, gave its meeting's activity a 503 for good. Joiners got no past captions. | Its owner matters only if it has edits. The case "a damaged stranger". |
| A listing dated packets evenly across a sender's pause, in one case 2.8 s off. A recorder whose fetch then failed would vouch for time that it lacked. | A run ends at a pause. `TestAListingDatesEachPacketThoughItsSenderPaused`. |

If the bucket refuses only the tombstone, the folder goes, but the 503 said that the recording "is still in the bucket". It now names both.

## What held

| Probe | Outcome |
|---|---|
| A mute or a scene 0.1 s into a partition of 0.6, 1.5 or 2.5 s, of a known voice or a new one | No sound is doubled. At 1.5 and 2.5 s the voice ends within 0.4 s of the request. At 0.6 s it goes on for up to 1 s, also with fetching turned off. What was fetched ended within 0.16 s. |
| A home is paused for 0.7 to 5 s | 0.28 s is lacking. |
| A home loses its links and its senders for 0.9 or 2 s | The 0.9 s until the sender has moved is lacking and not `unheard`, also with fetching turned off. No relay had that sound. |
| A backup of a live recording that was later deleted | It is deleted, and does not go on. |
| A backup of one that later expired, under a longer `keep` | It plays, and is uploaded again. |

## Tests that were changed

| Change | As strict? |
|---|---|
| `startLed` waits until the voters have caught up | No assertion changed. But no event's test now meets a fault in a cluster's first moments. |
| 100 tries of a seeded plan became one, and a test of its own | Yes, by that test. The plan alone showed its bug once in six. |
| A deletion leaves one more object in the bucket | Yes: it must be the tombstone. |
| The restore's, the detour's and the colour's tests lost their marks | The same, or stricter |
| The simulator tells the edge of a repeated handshake | Yes: the shard does the same, and no judge changed. |
| The rest add cases, or move helpers | Yes |
