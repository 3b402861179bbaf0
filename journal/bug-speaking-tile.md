# A speaking tile never changed its layer

**Found by.** The review of the release at cb3363e.

In a crowd the tile was called `source_stalled`, and its sender made a keyframe every second. A slot whose voice is heard takes no replay, since its lips would fall behind.
It took a keyframe only if that was the newest frame, and a visit on a packed relay usually finds another frame after it.

A fixed age of 150 ms would fail again on a shard that is later than that. So a keyframe is now refused only if it is clearly older than the picture that the slot last sent.
The rule for quiet tiles had the same fault on a late shard, and has the same cure.

**Cost.** At such a change the picture may step back by up to 100 ms.

**Test.** `TestASpeakingTileChangesItsLayerOnAPackedRelay`.
