# A ninth check

## The recorder

It is [the seventh check's](seventh-check.md#the-recorder), unchanged. Other work shared the machine.

| Build, seed | Scenarios | Breaches |
|---|---|---|
| 08a2737f, 5101 | 64 | 214. 148 `no_quorum` after [a removal and a restart](bug-a-move-waits-for-good.md), and 16 under a quota of a quarter. 44 pictures late after wide splits and chained faults, by up to 1.5 s. Six were new: [an ended session](bug-a-move-after-a-long-cut-ends-a-session.md), [a long drain](bug-drain-takes-over-four-seconds.md), [a missing notice](bug-short-lacks-add-up-with-no-notice.md) and three pictures [beside a download](bug-higher-layers-beside-a-download.md). |
| e073e0bc, 5102, with `gone_in` | 33 | 8. Six pictures late after two overlapping splits, and one `base_last` behind a policer. Two requests for a keyframe were 981 ms apart while the recorder stalled, which is not settled. |
| 832a5d2f, in an early form, 5101 | 16 | 7. Five pictures late after chained faults, and two beside a download. The removals and the long cut were clean. |
| a2293bbd, 5103 | 64 | 167, in eight scenarios. 96 under a quota of a quarter, with pictures and sound standing for up to 10.8 s, and once media that was 2.9 s old. 23 pictures late after wide splits and chained faults. 36 back after up to 3.7 s when all twelve relays restarted, while the recorder stalled; three repeats were clean. 12 of `base_last` beside a download, for viewers who had not moved; four repeats had 0, 0, 1 and 0, and babbbbc had 9. |

Only [a webhook's dates](bug-a-slow-look-hides-the-first-notes.md) and [one refusal of the API](bug-an-unclean-path-ends-a-meeting.md) changed after a2293bbd.
At a2293bbd, stored data and tokens of 1f9a429, cb3363e and babbbbc opened whole, and a cluster was upgraded from the last two one relay at a time.

No run had a duplicate, a loop, a reordering, an older view or a wrong ruling. The late pictures were matched to known bugs by their faults, and not traced.

## The fault matrix

With the last fix in, on 8 cores, all 47 scenarios were valid and none broke a promise.

## The simulator

[The figures](earlier-measurements.md#random-scenarios) are of 05f8ec1f. The ranges begin at 1400001 for plain seeds, 1402001 harsh, 1403001 with sound, 1404001 thin, 1405001 thin and harsh, 1406001 splits, 1407001 lag and 1408001 stalls.
The failures were not traced.

## Real lines

| Scenario | Build | Seeds | Violations |
|---|---|---|---|
| `policers.yaml`, on two cores | 25d41e87 | 1 to 5 | 0, 0, 6, 20 and 0 of `base_last`. Those that were read came as [a bucket first ran out](bug-policer-begins-unseen.md). |
| The same, on three | 74edad76 | 1 to 10 | One of `base_last` in each of seeds 7 and 10 |
| `worse-lines.yaml` | 25d41e87; 74edad76 | 1 to 5; 1 to 10 | None |

## Relays that are short of CPU

`short-of-cpu.yaml` ran two seeds at a time, each on 9 cores, with the builds in turn. The host withheld 40 to 70 core-seconds in the first three pairs.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Violations at babbbbc | 2 | 129, void | 75 | 2 | 0 | 3 |
| At daf534bd | 749, void | 738, void | 0 | 0 | 0 | 130 |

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

Seed 1's late pictures were then [traced and mended](bug-an-empty-relay-gets-the-whole-rush.md).

## The all-hands

`harborline.yaml` in the same way, on a busier host. Every run was void. These are all the runs of a2293bbd.

| Seed | Build | Withheld, core-seconds | Violations | Refused | Asked-layer share | Worst resume | Relays' cores | Largest relay, MB |
|---|---|---|---|---|---|---|---|---|
| 1 | cb3363e | 136 | 1,032,069 | 1 | 0.183 | Never | 17.5 | 128 |
| 1 | a2293bbd | 9 | 0 | 0 | 0.838 | 1.96 s | 13.7 | 211 |
| 2 | cb3363e | 140 | 604,485 | 0 | 0.419 | Never | 16.6 | 123 |
| 2 | a2293bbd | 419 | 0 | 0 | 0.615 | 1.95 s | 12.6 | 151 |
| 3 | cb3363e | 479 | 947,534 | 2 | 0.141 | Never | 16.5 | 135 |
| 3 | a2293bbd | 403 | 0 | 16 | 0.585 | 1.75 s | 12.6 | 150 |

cb3363e collapsed each time, so these runs say nothing of what the fixes cost where it holds. [The eighth check](eighth-check.md#the-all-hands) does.

## Testers

Nine testers tried the system and that day's fixes, and each found something. Seven finds were faults that a fix of that day had brought in.
These were seen once or only read, and have no test:

- A resting screen's viewer got one keyframe twice, after it had fallen to the low layer in between. [Since traced](bug-a-keyframe-came-twice.md).
- One short meeting just after a three-way heal got no webhook event, on overloaded cores. Once a `source.started` was dated before its `meeting.started`.
- A second mute during the repair of a cut slide leaves the picture standing, with a notice: 6 of 59 meetings. [Since mended](bug-no-picture-after-a-mute.md#a-second-mute-during-that-repair-mended).
- A packet that was sent during a mute, and first arrives after the unmute, is shown. A relay cannot tell it from a new one. [Since mended in part](bug-a-muted-packet-comes-late.md).
- A flickering layer's notice is still sometimes withdrawn for under 0.2 s.
- An ending at the API that is under way as a drain finishes gets no status.
- A page whose script is blocked for over 20 s states a false `away_ms`.
- With two of a region's four relays drained, newcomers took 9.5 s or more to join another region.
- After one slow pong, a Go sender took 8.8 s to leave a WebSocket that was cut one way.

## Tests that were changed

Each was read by a tester who had not written it, unless it says otherwise.

| Change | Verdict |
|---|---|
| Two tests of rulings and of the restated floor | They had lost checks, which are back. Planted faults are caught. That last form had no second reader. |
| A regression that passed without its fix | It now runs on 12 seeds. |
| Frames that Chromium skips at the start | They no longer count against the limit for thinned video, and have one of their own. |
| Three page tests measure one finding again after a stop of the machine, and a page joins again after a refusal for CPU | They miss a fault that needs such a stop, or a wrong refusal that passes. |
| The smoke run is made anew for up to 15 minutes while it is void | The first valid run decides. A fault that makes the lab lag gets more tries. |
| A row of the test of shares | It had demanded the rush that was the bug. The old case is kept at half its size, and every planted fault that was caught still is. |
| An open bug's test of missed notices | It gained three seeds, since its old ones stopped showing the bug. One of its causes now has no seed. |
