# An eighth check

## The recorder

It is [the seventh check's](seventh-check.md#the-recorder), unchanged. Other work shared the machine.

| Build, seed | Scenarios | Breaches |
|---|---|---|
| 7778c57, 4101 | 64 | 94 `no_quorum` after [a removal and a restart](bug-a-move-waits-for-good.md). 49 [under a quota of a quarter](bug-quota-below-the-fixed-work.md), with pictures standing for up to 10.7 s. 94 pictures late after wide splits and chained faults, by up to 1.4 s. 11 of `base_last`, 8 of them behind policers. One ended source listed again. |
| 0c321565, 4102 | 33 | 340 pictures and 27 voices back after up to 3.9 s, 6 late lists and 6 early requests for keyframes, nearly all in three scenarios in which the recorder itself stalled. Two of those passed one rerun, and the third passed only alone. Load is the likely cause, and is not proved. 4 of `base_last` behind policers, and 5 false alarms about lists. |
| 7778c57, 0c321565 and babbbbc | `leave-lagging`, 12 times | 15 [late notices](bug-a-stall-before-breaks-is-told-late.md), now mended, and one at babbbbc. 4 of `base_last`, not traced. 8 ended sources listed again. |
| With and without the last-mile fixes | `lines-policer`, 4 times each | 5, 10, 6 and 3 of `base_last` with them, and 1, 4, 3 and 10 without. So real lines do not confirm what the simulator shows. |

No run had a lost change, a duplicate, a loop, a reordering or a wrong ruling. The late pictures were matched to known bugs by their faults, and not traced.
The recorder's clients send no [`gone_in`](bug-resting-camera-leaves-the-list.md#a-silent-sender-was-listed-again). With it, no ended source was listed again in three runs.
Once, a follower that dropped the new speaker's tile just after `floor` lost that speaker for 1.2 s on a squeezed trunk. Twelve tries did not repeat it.

Six testers found 28 bugs, of which 12 were faults or holes of fixes made that day.

## The fault matrix

At 0493d572, on 8 cores of the same busy machine, none of its 47 scenarios broke a promise. But 21 of those runs were void, since the lab lagged.

## Relays that are short of CPU

babbbbc and 6208bb28 ran in turn on an otherwise quiet machine, each with its own lab. All runs were valid.

| Scenario | babbbbc | 6208bb28 |
|---|---|---|
| `short-of-cpu.yaml`, seeds 1 to 6: violations | 1, 59, 0, 0, 0, 0 | 296, 5, 0, 0, 0, 15 |
| A crowded machine with two cores, seeds 1 to 3: refused | 835, 350, 240 | 325, 547, 556 |
| With one core | 2,037, 1,725, 1,774 | 1,860, 1,849, 1,807 |

The crowded machine broke no promise. In the examples read, the new build's violations were tiles that came back after 3.2 to 4.1 s, [when a crash filled a relay that was short](bug-quota-below-the-fixed-work.md).

## The all-hands

`harborline.yaml` at full size, in turn on a 32-core machine, each build with its own lab. All runs are here.

| Seed | Build | Withheld, core-seconds | Void | Violations | Asked-layer share | Switch excess p50, and p99 at any layer | Worst resume | Relays' cores |
|---|---|---|---|---|---|---|---|---|
| 1 | babbbbc | 59 | Yes | 0 | 0.918 | 153, 441 ms | 1.74 s | 12.7 |
| 1 | 0493d572 | 3 | Yes | 4 | 0.922 | 155, 414 ms | 3.06 s | 13.4 |
| 2 | babbbbc | 1 | Yes | 0 | 0.962 | 126, 412 ms | 1.82 s | 12.7 |
| 2 | 0493d572 | 1 | Yes | 0 | 0.952 | 150, 394 ms | 1.82 s | 13.5 |
| 3 | babbbbc | 1 | | 0 | 0.962 | 131, 398 ms | 1.73 s | 12.8 |
| 3 | 0493d572 | 1 | Yes | 0 | 0.951 | 152, 391 ms | 1.64 s | 13.6 |
| 1 | cb3363e | 55 | Yes | 594,599 | 0.415 | None | Never | 16.9 |
| 1 | eec70079 | 4 | Yes | 27 | 0.912 | 164, 428 ms | 3.27 s | 13.6 |
| 2 | cb3363e | 1 | | 1 | 0.976 | 115, 389 ms | 3.25 s | 12.8 |
| 2 | eec70079 | 1 | Yes | 0 | 0.945 | 160, 424 ms | 1.73 s | 13.5 |
| 3 | cb3363e | 1 | | 0 | 0.974 | 109, 403 ms | 1.67 s | 12.9 |
| 3 | eec70079 | 1 | Yes | 0 | 0.960 | 150, 414 ms | 1.83 s | 13.4 |

The first six runs shared one machine, and the last six another. Nobody was refused.
Seed 1 broke promises with both new builds: 28 tiles were late, and three base layers were missing for a second. Those that were read followed the second crash, in a region whose relays were short of CPU. They are not traced.
Relays and lab each take about 6% more CPU. Viewers' quicker pings are most of that. Seed 1 ran three times with each, in turn, and every run was void:

| Pings | Relays' cores | Violations | Worst resume when displaced, s |
|---|---|---|---|
| Every 0.4 s, at 08a2737f | 12.4, 13.6, 13.7 | 0, 0, 0 | 1.96, 2.88, 1.83 |
| Every 2 s, as a trial | 12.9, 13.0, 13.2 | 1, 0, 0 | 1.98, 1.97, 2.97 |

In the first run the host withheld 464 core-seconds, and 1,331 joins were refused. So the pings cost about 0.55 cores, and are not shown to cause the late resumes.

## Tests that were changed

An independent reader read the changes to tests, and planted faults where in doubt. Seven were weaker than before.

| Change | Verdict |
|---|---|
| Repeats of rulings, of requests to the API, and of two timed tests | They trusted the relay's word that it had stopped. Now the test must have seen the stop, and the planted faults are caught again. |
| The smoke run | It was repeated after a panic too. Now only after the lab has lagged. |
| A browser's 3 s after a cut | It had moved to a simulated clock. The old test is back beside that. |
| The live check of Chromium's recovery | Still weaker: it wants one decoded frame, not a third, and does not time repeats. The Go client's half is as strict. |
| Joins that a relay refuses for its CPU | Most tests wait that out, and would miss a passing wrong refusal. Two tests of refusals do not. |
| The tests of costly clients | They run without the race detector, so races under those floods go unseen. |
| [The judge](bug-the-lab-blames-a-repair.md) | Its first two forms missed faults that the old one caught. The third misses none that can be told from an honest run, on the seeds that guided it. |
