# Refilling a dead gateway's gap, paid for beforehand

**Overturned:** [the refill is gone](bug-refill-enters-twice.md). The quicker takeover stays.

**Problem.** A gateway's crash was [noticed in milliseconds](when-a-relay-dies.md), and still froze about a second for each attendee. The takeover took two round trips,
and every stream that had crossed to the dead relay then needed a keyframe. An earlier refill had broken `one_copy`: if the trunk fell idle afterwards, its copies were over a fifth of the bytes.

## Options

| Option | Outcome |
|---|---|
| Send the gap at once, and hope that the trunk stays busy | The earlier design. No relay can know what a trunk will carry next. |
| Send the gap as parity | Not built. It keeps the letter of the promise, and is a copy all the same. |
| **Pay for each copy beforehand, with five times its bytes of fresh media on the new link** | **Chosen** (`7d34f26`). The bound then holds for every stretch of time, whatever follows. |
| Start with credit for what crossed after the death | Not built. It would save half a round trip, but a second fault in that time could begin a stretch with only copies. |
| A standby link that holds the demand | Not built. It doubles demand messages in calm time. |
| **Demand follows the heir's offer at once**, and the far end holds it until its own | **Chosen.** Where the receiving gateway dies, it is as quick as a standby. Where the sending one dies, it is one round trip slower. The estimate was already passed on in each gateway's status. |
| Giving each trunk of a region its own gateway | Not built. A crash would hit fewer streams, but every keyframe in transit would wait for one more relay's turn, and those waits set the p99 of a switch. |

## What it gives

Frozen seconds from the gateway's crash. Simulated: harborline.yaml cut to 13 s, with 1% of its audience.

| | Seeds | Mean | Worst |
|---|---|---|---|
| Keyframes, from the live edge | 5 | 0.95 | 1.16 |
| Demand with the offer, and the refill | 5 | 0.31 | 0.50 |
| The same, with a dead gateway's advert ignored | 10 | 0.40 | 1.28 |
| The standby also keeps a link to the far gateway, and a moved sender's keyframe goes with its entry | 10 | 0.34 | 0.57 |
| A slow refill asks for a keyframe too | 10 | 0.31 | 0.58 |

The copies were 1 to 2% of a trunk's media in the 3 s. [Measurements](earlier-measurements.md#a-gateway-that-fails) has real processes, where it gives less.

## What went wrong on the way

- **The refill needs the old far gateway,** which has the cache. After a cold start that was often not one of the two standbys, so the trunk went to a relay with nothing to send. That is the 1.28.
- **Demand hunted for the dead relay.** Its last advert still offered a path, by every trunk whose far end had not heard of the death. That false demand took the tickets of a moved sender's first keyframe, and whole regions waited 1.2 s.
- **The quick takeover was too quick for a split.** The old link's far end was alive, and sent for one more one-way delay: 4 seeds in 1,000 broke `one_link`. Demand is now held for a round trip unless a gateway is known to be gone.
- **Which packets were unread rests on the round trip.** We first took the dead link's own figure. A trunk whose delay fell just before the crash then brought packets into a region twice, in 7 of 200 seeds made for it. With the round trip of the notice itself it is 0 of 300.
  This is a bound and no proof, and [the manual](../internal/backbone/cascade/doc.go) says so.
- **On a trunk with one stream, a keyframe is quicker.** Paying takes five round trips there. But a sender that was asked within the last second cannot be asked again, so such a stream now gets both.

## What is left

A killed process frees its memory before its sockets close. That took about 10 ms for a small relay, and on a full gateway longer than the trunk's round trip.
Nothing shows whether a packet that came in that time was read. The same holds for tiles that waited in the gateway for their 16 ms beat. Those streams need a keyframe, and many of them find the gate shut.

The proof that would cover them is the region's own word: a packet that no neighbour of the dead relay has, was not passed on. It needs a poll of the region and of the gateway's other trunks, and is not built.
