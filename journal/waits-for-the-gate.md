# Waits for the keyframe gate after a fault

**Problem.** A crash is noticed in milliseconds, and pictures still stood for up to 1.5 s. Of 3,003 waits over 500 ms on real processes,
2,871 met a gate that a request from before the crash had shut. We traced each request, keyframe and resume in the simulator, and found four more causes.

| Cause | Change |
|---|---|
| A stage's base keyframe came after 120 ms, and the slot took it after 500. It could not know that its own layer would not be repaired. | The relay that finds a ticket lost **says so down the tree**, and slots borrow at once. So does a client that has moved and cannot go on from a mark. |
| After a silent fault links end one by one. The first new one called for keyframes, and those went into links that had 30 ms to live. | **A keyframe waits** in the cache while its link is quiet. |
| When half of every region went silent, each trunk waited for a dial across the region's longest. | A third region is **not waited for if it is split too**. |
| The Go client said that it had just had media, since hanging up handed up what had waited behind a gap. No cached keyframe was then new enough. | `quiet_ms` counts **from the last arrival**. |

## What each gives

Simulated, with a fifth of the audience of `scenarios/stragglers/waits-crash.yaml` (8 seeds) and `waits-zone.yaml` (12), and a tenth of a shortened
`zone-silent.yaml` (8). Each row adds to the one above it. Resumes are in ms, as p99 / worst over all seeds.

| Case | Change | Stages | Tiles | Frozen seconds |
|---|---|---|---|---|
| Crash | Before | 757 / 1,307; 17% over 500 | 1,151 / 1,540 | 3.44 |
| | Borrowing | 1,217 / 1,446; 2% over 500 | 1,162 / 1,543 | 3.20 |
| | The quiet time | 778 / 1,446; 2% over 500 | 1,138 / 1,543 | 3.18 |
| A zone of three | Before | 1,251 / 1,680 | 1,597 / 1,929 | 5.21 |
| | Borrowing | 1,289 / 1,665 | 1,617 / 1,906 | 5.20 |
| | The keyframe waits, and no wait for split regions | 1,289 / 1,665 | 1,040 / 1,906 | 5.15 |
| | The quiet time | 1,185 / 1,473 | 1,024 / 1,820 | 5.14 |
| Half of each region | Borrowing | 1,583 / 1,761 | 1,962 / 2,246 | 9.76 |
| | All | 1,395 / 1,775 | 1,693 / 2,196 | 8.78 |

A crash's p99 is its third worst stage, so it moves by chance. The stages of viewers who stay went from 605 / 813 to 466 / 561.
A silent region gains nothing: its clients and senders need a second to get abroad.

On real processes, with 0.6 of the audience on four cores, the worst stage after a crash took 603 and 1,517 ms (seeds 41 and 42), and the worst stream 1,475 and 1,585.
After a silent zone (seed 42) stages had 1,008 / 1,741, and the worst stream 2,121. All three runs were valid and broke no promise. The aims for a crash, 500 / 800 and 1,300, are missed.

## Tried and dropped

| Option | Outcome |
|---|---|
| Borrowing by timers | A hole that parity will mend looks the same for a round trip. Each false guess spends a gate and lowers a stage. |
| No wait on the trunk itself, if its far side is split | Half of each region: 1,115 / 1,292 for stages, and 6.74 frozen seconds. 852 random partitions broke nothing new. But where both regions split inside and all relays still reach across, two links carried: `both-of-two-regions-split.yaml`. |
| Asking a source's home again for each client that comes in the 100 ms after a tree has turned | 134 of 2,471 displaced streams missed a keyframe that their relay had, against 138 of 2,513. |
| Not renewing a new speaker's base keyframe while its higher gates are shut | In harborline.yaml all three gates were shut for 11% of the time either way, and for 300 ms more in 5%. |
| Dating a keyframe by its request | Not built. The request leaves as the old relay dies, and a client's quiet time is known only to a round trip of its last mile. So that date is still too early, unless the new relay also has proof that the client was last at the dead one. |
| Refilling on the receivers' word | Not built: it is no proof either. A gateway may pass a packet to another trunk, which drops it, and then die. No living relay has seen that packet, so all would ask for it, and it would come back to a region that it has left. With 1% loss and dozens of streams that is no rare case. It is safe only for a stream that ends in the dead gateway's region, and the busiest gateway's mostly do not. |

## What is left

- **A tile has nothing to borrow.** It waits for what is left of 1,080 ms, a frame and the way, so up to 1.4 s. A large meeting renews base keyframes every 1.5 s,
  which keeps their gates shut most of the time: in harborline.yaml a third of the tiles that a crash hits wait over 800 ms.
- **A client with no marks** cannot use a keyframe that may be older than its move, which hit 8% of its streams until [its token named its relay](the-slowest-resumes.md). Nor does its stage start a higher layer while a tile waits, as `base_last` demands. Those are all the stages over 800 ms.
- An office relay is not told of a break, so its viewers borrow after 500 ms.
