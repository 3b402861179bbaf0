# A late shard sends a little to everybody

**Problem.** With the whole all-hands on 32 cores, a new speaker took about 620 ms at p99, and viewers had their layer for 0.974 of the time. The aims are 150 ms and 0.995. **Both are still missed.**

## Result

Each build ran under its own lab on a quiet 32-core EPYC, side by side or in turn. 1dd34f20 has other changes too, and each figure is one run.

| | 93fcb809 | 1dd34f20 |
|---|---|---|
| `harborline` at 0.5, for 18 s: switch p50 / p99, ms | 64 / 137 | 62 / 126 |
| Asked-layer share; frozen seconds | 0.9979; 0.39 | 0.9993; 0.14 |
| `big-relay`, for 16 s: switch p99; acknowledgement p99 | 120; 134 | 105; 88 |
| `crowded-machine` on two cores, two seeds: asked-layer share | 0.89, 0.75 | 0.95, 0.92 |
| Frozen seconds | 32, 71 | 14, 20 |
| Joins refused | 646, 395 | 592, 506 |
| `short-of-cpu`, two seeds: asked-layer share | 0.80, 0.79 | **0.76, 0.75** |
| Frozen seconds | 111, 115 | **118, 134** |
| Violations | 7 of `resume_3s`, 0 | **12 and 2 of `base_last`** |

**`short-of-cpu` is worse, and that is not traced.** Under a quota most flushes are late, so brief ones are the first suspect.
They and renewed keyframes are now off under a quota. No valid run has followed. In a void one, the examples of `base_last` were at the crash, on the relay that took the joins.
`ordinary-lines` in the simulator, on two seeds, went from 3.0 and 2.8 frozen seconds to 2.3 and 2.8.

**At full size no gain is shown.** The one whole run, of seed 101, was just void, and its host withheld 56 core-seconds. It had one violation of `base_last`.
The switch took 184 / 642 ms and acknowledgements 447 at p99. The share was 0.977, with 26 frozen seconds, and the largest relay had 152 MB. [On a quiet host](twelfth-runs.md) that seed had had 164 / 624, 393, 0.973, 33 and 170.

## Where the asked layer goes

This is `harborline.yaml` with the old rules, cut to 18 s with no faults, on a quiet 32-core EPYC. A throwaway build counted in the judge and in the relays.
The share was 0.976. Faults and phones are not in that figure at all, so nearly all of the loss is tiles that freeze.

| Lost to | Frozen tiles | Frozen stages | Cuts for CPU |
|---|---|---|---|
| % of the time | 2.28 | 0.05 | 0.04, and up to 3 in other runs |

Of 154 frozen pictures for each 100 viewers and switch, 69 had waited over 134 ms for a flush. 43 had reached the relay with a gap of over 180 ms, and 29 had some of each. The last mile's pacer had held 10.
Four fifths end 0.1 to 0.5 s after the relay hears of the switch. A cut comes after that, lasts for seconds, and turns the p99 into a miss.

## What a switch costs

These are µs of a relay's CPU for each viewer, by the threads' clocks. 83 µs are a core-second in all.

| | Flushes | WebSocket writes | Reading views | Taking them | The store | Links and reads | Syncs, garbage, Go's scheduler |
|---|---|---|---|---|---|---|---|
| Each second | 688 | 18 | 1 | 0 | 3 | 208 | 76 |
| More in the 0.8 s after a switch | −12 | 17 | 14 | 14 | 18 | 0 | 25 |

Flushes gain nothing in all, since cameras make up for keyframes. But about 80 kB of keyframes come first, at about 1.8 µs a kB.
The first four tenths of a second take 155, 135, 121 and 113 µs, and a calm one 90. The relays' cores have about 140.

**Cores are shared unevenly.** In a trace of context switches on a busier host, 11 to 15 relay threads waited on average. One that waited over 12 ms had about four rivals on its core.
So the slowest tenth of the relays get a third of a core in the burst, and need 0.27 in a lull.

## Method

Whole runs differ by more than most changes gain, and the host withheld from 0 to 1,000 core-seconds of one. So **each relay drew each change at random at each switch**, and a regression gave each one's own effect.
Changes that act across relays were turned on and off by the clock. A run of a minute gives about 800 samples, of contended relays with over 200 viewers.

"Frozen" is pictures for each 100 viewers and switch: about 200 in these runs. "Keyframe" is the ms until 98% of a relay's viewers have it: about 200 too. Two standard errors are 28 and 13.

| Change | Frozen | Keyframe | Kept |
|---|---|---|---|
| **Who goes first gets one frame of each slot** (`subscribe/hurry.go`) | −125 | −48 | Yes |
| So does any flush that is a frame late | −18 | −12 | Yes |
| Tiles always go along, not after 34 ms | −8 | +4 | Yes: one wait less. After 85 ms gave +21. |
| Flushes get 10 ms of a contended turn, like signalling, not 2 | −13, −21 | −3, −9 | Yes. Acknowledgements are 10 to 20 ms later. |
| **Base keyframes are renewed ahead** (`subscribe/hurry.go`) | −33 | +5 | Yes; see below |
| Each tile keeps its newest frame in reserve | −44 | +8 | No: it moves a player's jitter buffer into the relay, for 2% of CPU and later tiles |
| A client near a freeze starts no new picture | −22 | +16 | No |
| A flush that the pacer cut short goes first | +3, +15 | −3, +8 | No |
| A view causes no flush until the keyframe is here | +2 | +5 | No |
| Saves wait 200 ms, or 1, not 40 | +11; +5 | +2; +4 | No. Acknowledgements were 48 ms later; no sooner. |
| Signalling's slices last 40 ms, so all notices go first | +13 | 0 | No |
| A wake-up ends a contended slice | −8 | −1 | No |

Only the first is far outside the noise. In a smaller copy, six relays on two cores, forwarding between batches of flushes gave +77, and hurrying thin lines +38.

**Why it works.** A late sweep had more to send to each client, so it was later still, and the keyframes came in the same sweep. Now its cost is bounded, and lateness becomes delay in place of a freeze.

**Renewed keyframes.** Each switch drew a keyframe of nearly every camera at once. They took the shards' time, and queued behind each trunk's [guard intervals](bug-policer-begins-unseen.md).
With those intervals off, arriving gaps fell from about 20 to between 7 and 13 in 10,000 frames. They keep a promise, so they stay.
Now a new tile starts at once from the cache, and each camera is asked about every 1.5 s, at its own phase. In the simulator, with 1,080 attendees and free CPU, on two seeds:

| | Frozen seconds | Asked-layer share | Switch p99, ms | Tiles' delay at p99, replays included |
|---|---|---|---|---|
| Before | 1.32, 1.15 | 0.9961, 0.9968 | 98, 112 | 224, 216 |
| After | 0.39, 0.43 | 0.9988, 0.9989 | 100, 93 | 374, 385 |

At full size it helped on a busy host (−83), and **not on a quiet one**. The smaller copy gave −37.
Its price is in no figure: a camera spends more of its base layer on keyframes. That is about as much as before at full size, and up to twice as much among 1,000.

**Cuts.** A contended relay cut after 0.8 s of lateness, or went straight to base layers after one flush that was 400 ms late. One bad burst reaches both. It now has the 1.6 s of any relay. Its gain alone was not measured.

**Collections.** A quarter of the slowest bursts had one, and 7% of the rest. A contended relay now collects in a lull, as a large one did, and counts its waits for a core to find one.
That left 0 to 10%, and the largest relay fell from 157 to about 149 MB in short runs.

## The floors

| Miss | Measured floor |
|---|---|
| Switch p99 | 93 to 100 ms with free CPU. A notice, a view and a keyframe cost about 105 µs, so a relay of 276 with a third of a core needs 87 ms more, with all else standing still. |
| Asked-layer share | 0.9988 with free CPU. On a quiet host, two thirds of what still freezes had no long wait for a flush, so it reached the relay late. |
| Acknowledgements | A view's own work is 45 µs. The rest is its wait behind pictures, on two relays. |
| Memory | A relay of 450 has 44 MB alive. |
| CPU | [Unchanged](the-whole-cost-of-a-relay.md). Sealing and the kernel's sends are half of a profile. |

None of these shows that an aim is out of reach.

## Wrong guesses

- That the order of notices, views, saves and stages matters. None of five changes to it showed.
- That an A/B pair of whole runs could find a gain of a half. It hid the first row above.
- That the lab's preferred threads starve a relay. They had 3% of its long waits.
- That a thread for each shard would be fairer. It won on two cores, and at full size the arriving gaps grew fivefold.
