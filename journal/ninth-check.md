# A ninth check

## The recorder

It is [the seventh check's](seventh-check.md#the-recorder), unchanged. Other work shared the machine.

| Build, seed | Scenarios | Breaches |
|---|---|---|
| 08a2737f, 5101 | 64 | 214. 148 `no_quorum` after [a removal and a restart](bug-a-move-waits-for-good.md), and 16 under a quota of a quarter. 44 pictures late after wide splits and chained faults, by up to 1.5 s. Six were new: [an ended session](bug-a-move-after-a-long-cut-ends-a-session.md), [a long drain](bug-drain-takes-over-four-seconds.md), [a missing notice](bug-short-lacks-add-up-with-no-notice.md) and three pictures [beside a download](bug-higher-layers-beside-a-download.md). |
| e073e0bc, 5102, with `gone_in` | 33 | 8. Six pictures late after two overlapping splits, and one `base_last` behind a policer. Two requests for a keyframe were 981 ms apart while the recorder stalled, which is not settled. |
| 832a5d2f, in an early form, 5101 | 16 | 7. Five pictures late after chained faults, and two beside a download. The removals and the long cut were clean. |

No run had a duplicate, a loop, a reordering, an older view or a wrong ruling. The late pictures were matched to known bugs by their faults, and not traced.

## The simulator

[The figures](../docs/figures.md#random-scenarios) are of 05f8ec1f. The ranges begin at 1400001 for plain seeds, 1402001 harsh, 1403001 with sound, 1404001 thin, 1405001 thin and harsh, 1406001 splits, 1407001 lag and 1408001 stalls.
The failures were not traced.

## Real lines

| Scenario | Build | Seeds | Violations |
|---|---|---|---|
| `policers.yaml`, on two cores | 25d41e87 | 1 to 5 | 0, 0, 6, 20 and 0 of `base_last`. Those that were read came as [a bucket first ran out](bug-policer-begins-unseen.md). |
| The same, on three | 74edad76 | 1 to 10 | One of `base_last` in each of seeds 7 and 10 |
| `worse-lines.yaml` | 25d41e87; 74edad76 | 1 to 5; 1 to 10 | None |

## The all-hands with sound

`harborline-sound.yaml` at full size, in turn on a 32-core machine, each build with its own lab. Every run was void, since the lab's feedback ran late. Nobody was refused.

| Seed | Build | Withheld, core-seconds | Violations | Asked-layer share | Worst resume | Relays' cores |
|---|---|---|---|---|---|---|
| 1 | babbbbc | 183 | 0 | 0.730 | 1.82 s | 12.1 |
| 1 | 002abe56 | 82 | 19 of `resume_3s`, 1 of `base_last` | 0.739 | 3.38 s | 13.1 |
| 2 | babbbbc | 32 | 0 | 0.829 | 1.86 s | 12.7 |
| 2 | 002abe56 | 2 | 0 | 0.835 | 1.90 s | 13.7 |
| 3 | babbbbc | 1 | 0 | 0.912 | 1.71 s | 13.0 |
| 3 | 002abe56 | 1 | 0 | 0.829 | 1.75 s | 13.7 |
