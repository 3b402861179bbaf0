# After a crash, a stream that moves onto a full trunk plays only after 3 s

**Found by.** A developer, who ran the regression scenarios on other seeds.

**How it showed.** The regression scenario `a-tree-moves-onto-a-trunk-that-cannot-replay-16595` failed on 10 of 81 other seeds.

**Cause.** Ten base layers moved together onto a trunk that could just carry them. Their live packets went ahead of their own replays, without which they could not be decoded.
The rest of a replay was dropped after 700 ms in the queue. A keyframe had begun to come, so the next was asked for late.

**Fix.** A base layer's replay yields only to live packets that were queued within 250 ms of it.

**Tests.** `TestABaseLayersReplayCrossesAFullTrunk`, and that scenario in `TestRegressionsHoldOnOtherSeeds`. None of 121 seeds fails.

**Cost.** On a trunk that base layers fill, a newcomer's replay can hold the others up for up to 450 ms.
