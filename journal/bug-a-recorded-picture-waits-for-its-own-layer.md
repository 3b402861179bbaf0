# After a fault, a recorded picture waited for its own layer

**Seen.** In one of five runs of `panels.yaml`, a face lacked 240 ms at a recorder's crash. With seed 2, cut to 22 s and half the audience, it lacked about a second in 7 of 19 runs.

**Cause.** The recorder was also the gateway for a far speaker, so its crash broke all three layers. Each layer has a keyframe gate of its own.
The high layer was back in 0.2 s, and the audience played it. The first keyframes of the other two did not arrive, and their next came a second later. A face never took the high layer.
The stage had the same fault. It changed layer only after 0.6 s, and filled a gap only when it had changed, so a quicker base layer went unused.

**Fix.** Before any keyframe that does not follow its last picture, a lane takes what the cache has of the gap, in whichever layer begins first. A face changes to the high layer if that alone goes on, since a gap can outlast the cache.

| Not chosen | Why |
|---|---|
| Change layer at the first keyframe | The way back needs another keyframe, and jitter between layers would pass for a fault. |
| Always take the speaker's face in the high layer | It triples that face's bytes, and leaves the stage as it was. |

**A wrong guess** was that the merge, or the dead recorder's note of the shots, hid pictures that were stored. No copy had them.

**Test.** All six rows of `TestAPictureGoesOnInTheFirstLayerThatIsBackAfterAFault` failed before. The short scenario held in 16 of 16 runs after.

## The same at the ends of a panel

**Seen** in those runs, with no fault. A speaker who changes between the stage and a face changes lane, and waited for a keyframe, while the audience played on.
A change of speaker leaves a keyframe in the cache, so `panels.yaml`, which has one every 2 s, mostly hid this. With one every 9 s and far senders, all eight ends of four panels lacked 80 to 240 ms, and three broke `recording_whole`.

**Fix.** The last shots stand until that keyframe has come, for at most 0.8 s, less those who have gone off air. The new scene is noted at once, so nothing more of those is played. In four runs after, no lack reached 80 ms.
To repeat the pictures since the last keyframe on the new track was not chosen: a player would have to decode up to 10 s at once.

**What failed.** A recorder that heard of the scene at a heal put the panel back for 0.7 s, since its face had pictures. Such a note is now marked `interim`, and gives way to any other of that scene.

**Tests.** All nine rows of `TestASpeakerHasNoGapWhereAPanelBeginsOrEnds` failed before.
