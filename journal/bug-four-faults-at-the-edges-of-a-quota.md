# Four faults at the start and end of a quota

**Found by.** The simulator's sweep, once [it had the relay's tick](bug-the-simulator-was-kinder.md). The last was found by the outside check of the promises.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Pictures came back over 3 s after a small quota had ended. | The loop slept for its tick of 60 ms during a probe, which took that for a want of CPU. | A probe wakes the loop. One also starts as soon as a span has used twice the quota. | `TestALongTickFailsNoProbe` |
| Joins went unanswered under a quota of 53%. | An idle relay reached its quota without being late, so it offered room and was sent far more than it could serve. Its earlier stops then counted as chance, so it met the quota late. | Stops that end on the beat are no chance, however far apart. After three, it offers no room. | `TestAQuotaThatIsReachedNowAndThenIsKnownForOne`, `join-unanswered-under-a-quota-7102588` on 12 seeds |
| Stages stopped under a quota of 59% that followed one of 23%. | The first one's verdict on the stages outlived it, as did a swollen estimate of the need. | Both end with the quota. | `TestAMildQuotaAfterADeepOneStopsNoStage` |
| A tile stopped while the relay still sent higher layers. | It waited only for its own viewer's higher layer to end. | It waits for all on its shard. | `TestNoTileStopsWhileAnotherViewerGetsAHigherLayer` |

**Result.** Of the 855 harsh seeds up to 1,500 that have a throttle or stutter and no policer, 42 failed before, and 32 after the first two fixes.
At the end 21 of the 1,126 up to 2,000 failed. Part of that is the model's: it charged a write for each message, where a real socket takes all that waits in one. That alone took deep quotas from 45 of 190 to 31.

**Cost.** Tiles that are to stop get a trickle for up to 1.4 s more. A relay under a quota is not filled by its neighbours, even if it could take a few more.

## A fifth, found by runs of `short-of-cpu.yaml`

A crash sent clients to a relay with a quota, which gave tiles up while its higher layers were still ending. The displaced had had no tile since the crash, and got none.
Each of their tiles now gets a picture before it is stopped, at the cost of its keyframe (`TestADisplacedViewersTileIsNotWithheldBesideAHigherLayer`).
That event alone broke a promise on three seeds of three before, and on none after. Seed 3 of the whole scenario went from 114 violations to 13: tiles of a sender that moved too still took 3.5 s. That is [open](bug-quota-below-the-fixed-work.md).
