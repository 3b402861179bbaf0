# A still screen that comes on air can bring what it showed off air

**Found by.** Reading, for [the fix for moving pictures](scenes.md#what-was-sent-off-air).

**Seen.** A screen is shared off air, changes, and then rests. It is put on air, and its sender makes no keyframe when asked. Viewers get every frame since its last keyframe, and so does the recording.
The page shows only the last. A client that keeps them could show the others.

**Cause.** Its home sends those frames again as new packets, since the last picture cannot be decoded without them.

**Why it stays.** To withhold them, as after [a mute](bug-no-picture-after-a-mute.md), would leave the audience with no slide until the presenter turned one. A presenter who waits off air with a first slide is the usual case.
A mend needs a keyframe from the sender, or a relay that decodes.

**Test, expected to fail.** `TestAStillScreenComesOnAirWithoutItsPast`.
