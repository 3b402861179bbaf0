# A newcomer on a thin line got its stage only after 3 to 4 s

**Found by.** The review of the release at cb3363e.

| Cause | Fix | Test |
|---|---|---|
| The high layer began before the line was measured. Once lowered, its keyframe trickled out last of all, and the lower layer waited behind it. | The opening lasts while the line is in doubt. A layer that is to be lowered stops if its frame would freeze the picture anyway. | `a-lowered-layers-keyframe-holds-the-stage` |
| Joins draw a keyframe every second, and encoders pay for each with small frames. Keyframes counted for at most half of those, so 150 kbps was listed as 45. | Keyframes that keep coming count in full. | `TestKeyframesThatAnEncoderPaysForLeaveItsRateAlone` |
| A slide takes 2 s on the line. The slot then skipped to the next keyframe, which took as long. | It changes to the newer one early, or keeps the frames between the two. | `a-second-large-keyframe-follows-the-first-16` |

Thin lines also overflowed after a join. The first burst was read as if the line had no jitter, up to a fifth too high, and a 30 ms queue overflowed before it had stood for a window.
That burst now allows for the usual jitter, and a shallow queue that fills slows the pace at once (`shallow_test.go`).

On 2,400 drawn lines of 0.6 to 3.5 Mbps, 12 slots came late before and none after. The slides' scenario failed on 3 of 60 seeds, and then on none of 120.

**Cost.** Lines with only a quarter to spare have the asked layer 0.97 of the time, against 0.99. Their estimates and their layers' rates were both too hopeful.

## An estimate that stayed too high

With a 30 ms queue, 8 ms of jitter and sound, a line still lost four or five base packets in a second now and then. Its first burst had read up to a quarter too high, and under jitter no later probe was sure enough to lower that.
On a shallow queue each probe now also lowers the estimate to the rate of the line's pairs, if that is near (`TestAnEstimateThatIsALittleHighComesDown`).

`shallow-queues-on-thin-lines.yaml`, of 60 lines, failed on 18 of 700 seeds before and on 6 after, and on 2 of 500 others. Its asked-layer share fell from 0.795 to 0.793.

**The rest** showed on about one seed in a hundred, about 2 s after a join. Since [the estimator's split](one-sign-of-a-download.md) and its quieter start-up, no base packet overflowed on seeds 1 to 600. We did not trace which change did that.
Seed 601 had another breach. The last speaker's layer was stopped for lagging, and the next one's higher layer began before its base keyframe came. Such a stop now holds higher layers back, as any shed base layer does.
A line whose base layers take over 85% of it can lose a tile for over 3 s, with a notice.

In three of four traced runs the first burst had read a quarter too high. But no margin against that helped, so none was kept:

| Tried | Seeds that fail | Frozen seconds |
|---|---|---|
| Nothing | 2 of 500 | 0.52 |
| Using 92% of a shallow queue's line, not 96% | 2 of 500 | 0.60 |
| Taking 85% of its first burst's rate | 3 of 800 | 0.66 |
| Lowering that rate to the pairs' at each report | 2 of 800 | 0.56 |

**Test.** `TestShallowQueuesOnThinLinesBreakNoPromise`.
