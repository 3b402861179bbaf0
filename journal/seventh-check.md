# A seventh check, and what the fixes after babbbbc cost

## The recorder

It is [the sixth check's](sixth-check.md#the-recorder), unchanged, with all 64 scenarios. Other work shared the machine, and in the later runs the recorder itself stalled.

| Build, seed | Scenarios | Breaches |
|---|---|---|
| babbbbc, 3101 | 64 | 136 `no_quorum` after [a removal and a restart](bug-a-move-waits-for-good.md), and 7 under a quota. 10 of `base_last` behind downloads and policers. 11 pictures back after 3.0 to 3.4 s. Two new bugs: [a live session ended](bug-a-given-up-resume-ends-a-move.md) (3), and an ended source listed again (1). |
| f27b5b5, 3102 | 21 | One late picture, and one `no_quorum`. |
| cf04baf, 3101 | 35 | 33 pictures back after 3.0 to 4.1 s, the ended source, and two requests for keyframes 933 ms apart beside a stall of the recorder. Not traced. |
| 389f73f, 3101 | The 7 that had broken | 19 late pictures or notices. Not traced. `partition-random` is at the limit: side by side, babbbbc and af40e85 took 2.95 and 2.93 s. |
| 15dfcf5, 3201 | 43 | 629, while the load average reached 73. Six scenarios had 551 of them, nearly all late pictures, sound, lists and floors, and none of those broke in one quieter rerun. Load is the likely cause, and is not proved. 75 are the known ones of quotas and removals. Two early requests for keyframes and one `no_quorum` are not traced. |

No run had a lost change, a duplicate, a loop, a reordering or a wrong ruling.

Seven testers tried the core, the clients, the operator's tools and the fixes, on real processes. Each found something new, and about a third of the finds were faults of fixes made that day.
One find was left as it is: `systemctl reload` fails, loudly, while a relay's name does not resolve. That guards against a mistyped name, and [the manual](../docs/changes.md) now has the way round.

## The all-hands

`harborline.yaml` at full size, on shared 32-core machines. All runs are here. Each pair ran in turn on one machine. "Withheld" is the time that the machine's cores waited for their host.

| Seed | Relays | Withheld, core-seconds | Void | Violations | Refused | Asked-layer share | Missed switches | Switch excess p50, and p99 at any layer |
|---|---|---|---|---|---|---|---|---|
| 1 | babbbbc | 25 | Yes | 0 | 0 | 0.933 | 61,969 | 156, 468 ms |
| 1 | 750b867 | 5 | | 0 | 0 | 0.952 | 29,085 | 135, 423 ms |
| 3 | babbbbc | 2 | | 0 | 0 | 0.965 | 12,299 | 127, 403 ms |
| 3 | 750b867 | 2 | | 0 | 0 | 0.960 | 26,700 | 135, 426 ms |
| 1 | 2ad3a5c | 200 | Yes | 21,755 | 0 | 0.884 | 72,466 | 155, 482 ms |
| 1 | 7bbc46d | 59 | Yes | 0 | 0 | 0.975 | 9,084 | 117, 346 ms |
| 2 | 2ad3a5c, on 7 cores | 1 | | 0 | 4,341 | 0.670 | 226,473 | |
| 2 | 7bbc46d, on 7 cores | 1 | | 0 | 4,733 | 0.686 | 187,070 | |
| 3 | 2ad3a5c, on 11 cores | 1 | Yes | 0 | 0 | 0.782 | 229,484 | |
| 3 | 7bbc46d, on 11 cores | 1 | Yes | 0 | 0 | 0.814 | 204,520 | |
| 1 | babbbbc | 906 | Yes | 45,755 | 1,074 | 0.454 | 325,071 | |
| 1 | f5906fe | 299 | Yes | 0 | 0 | 0.787 | 241,998 | None, 556 ms |
| 2 | babbbbc | 141 | Yes | 0 | 0 | 0.838 | 194,906 | 237, 544 ms |
| 2 | f5906fe | 67 | Yes | 0 | 0 | 0.891 | 100,617 | 184, 485 ms |
| 3 | babbbbc | 7 | Yes | 0 | 0 | 0.956 | 28,086 | 133, 414 ms |
| 3 | f5906fe | 14 | Yes | 0 | 0 | 0.954 | 27,242 | 156, 424 ms |

The host's load differs too much within the last three pairs to compare any but the last. There a new speaker shows 23 ms later in the median. Only f5906fe has [the silence before base packets](bug-policer-begins-unseen.md).

The 21,755 were not traced. The clients' sockets dropped 140,598 packets in that run, and the breaches that we read were in the joins.
**13 were of `ordered_once`**: a packet came late or again, and had not been asked for. [The lab was later shown to raise that alarm wrongly](bug-the-lab-blames-a-repair.md) when it drops packets.

`global.yaml --audience 0.05` gave no report in 300 s at babbbbc. At 750b867 it ran to its end, and broke at least `resume_3s` 627 times and `base_last` 3 times. That build had a longer lease than the one that was kept.

## Smaller runs

Three seeds each, in turn. The three scenarios ran side by side, on cores of their own. All runs were valid.

| | babbbbc | a24d70d |
|---|---|---|
| `short-of-cpu.yaml`: breaches of `resume_3s` | 0, 0, 0 | **66, 11, 1** |
| `full-trunks.yaml`: violations | 0, 0, 0 | 0, 0, 0 |
| Its switch excess p99 | 124, 204, 247 ms | 105, 307, 300 ms |
| Twelve relays on one core: violations | 0, 0, 0 | 0, 0, 0 |
| Attendees that they served | 197, 342, 454 | 343, 392, 615 |

That is a regression, whose commit was not found. [Three causes](bug-a-stutterer-says-move-too-late.md) of the lateness after the stutter were mended afterwards. One valid run then broke nothing, with 2.94 s for its slowest resume.
Three void runs had no breach after the stutter. One had 11 late pictures after the crash, as the first run above did, which looks like [the open bug of quotas](bug-quota-below-the-fixed-work.md). Two had 2 and 3 of `base_last`.

## The simulator

[The figures](earlier-measurements.md#random-scenarios) are of 3dda102, from seeds 900,001 (plain), 910,001 (sound), 930,001 (harsh), and 940,001 (thin and harsh) on. Seeds 1 to 400 of short stops all passed. The last release's simulator failed 17 of the same 600 harsh seeds.
At 5334c5d, 4 of 2,000 plain seeds failed, 13 of 2,000 with sound, and 4 of 2,882 splits. Of lag seeds 600,001 to 600,600 none did, but a few of the first 800 miss a notice, for causes that are not traced.

## Changed tests

Testers who wrote none of the changes read each. These are not simply as strict as before.

| Test | Verdict |
|---|---|
| `TestWhoIsCurrentAfterAColdStart`; two keepers of three that start together | They now demand a wait where they demanded a start. That is [the fix's cost](bug-a-rolled-back-keeper-counts-itself.md). |
| `TestNoFalseAlarms` | It demanded that a client stay through 3 s with no media, which was [the bug](bug-one-path-is-cut.md). It has three gaps of 1 s, and the test of leaving allows 2 s in place of 11. |
| `TestARulingWhoseCallerHasHungUpIsNotMade` | A new check had made it pass without the one that it is for. It depends on that again. |
| The ending beside a fast clock | It had lost its old input, which now fails. That is back, as [an open bug](bug-endings-under-skewed-clocks.md). |
| The regression scenario 16595 | It began to fail, and was marked open with no fix tried. A tester objected, and [the cause is mended](bug-a-replay-on-a-full-trunk-does-not-play.md). |
| Two quick slides | That half of a new test failed now and then, and is [an open bug](bug-a-quick-slide-is-not-shown.md). |
| `download-at-a-join.yaml` | It was expected to fail. It may now fail on 5 of 24 seeds, and one seed that does is an open bug's row. |
| `packed-gateway.yaml`; `shallow-queues-on-thin-lines.yaml` | The first runs twice as long, so that its mutant is still caught. The second has another seed, so that its open bug still shows. |
| The order of two claims | It now runs on a real relay, but would pass if the right source had the floor only for a moment. |
