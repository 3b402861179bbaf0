# A picture is amiss for 3 s, in steps that are each too short for a notice

**Found by.** The simulator's sweep: `explicit_refusal` in plain seeds 500477, 501776 and 512182.

A slot is told `source_stalled` after 1.8 s. Three things started that wait again.

| Seed | Cause | Fix |
|---|---|---|
| 501776 | The stage played low, and changed its source every 1.5 s. | A slot whose source or layer is new takes over the wait of one that was lowered at that layer. |
| 512182 | A follower waited up to 1.5 s for the new speaker, and only then began to count. | That time counts. |
| 500477 | A trunk failed once a second. The tile played for under half a second between jumps to a keyframe. | Such breaks add up until the stream has played for 700 ms. |

The independent check later found a fourth, and a tester repeated it. A trunk let only the keyframes of the high layer through, with the base standing in between. Each began the wait again, so 12 s passed with no notice.
The layer that is due now ends a wait only once it has played for those 700 ms.
A tester of that fix saw each keyframe end the notice for 0.6 s. So once the layer has started and not lasted, the notice stands until it has played, or rested, for 700 ms.
Holding the notice at a first start too put off the end of every ordinary one, which `TestBaseLayerStandsInForOneThatDoesNotStart` caught.

**Tests.** `TestTheNoticeOfALowerLayerStandsUntilTheHighOneIsWhole`, `TestTheNoticeOfALowerLayerEndsWhenTheSourceRestsOnTheHighOne`, `TestMomentsOfTheHighLayerDoNotPutOffTheNoticeOfALowerOne`, `TestQuickChangesOfStageDoNotPutOffTheNoticeOfALowerLayer`, `TestAFollowersWaitForTheNewSpeakerCountsTowardsTheNoticeOfALowerLayer` and `TestAStreamThatKeepsBreakingGetsANotice`.

**Cost.** 24 bytes a slot, and a few more notices. After a start that did not last, a notice ends about a second later.
