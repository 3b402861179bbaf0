# A still slide was left out of a recording

**Found by** a tester of the promises, with no fault. Somebody shared a screen that rested on its first picture. In 11 of 24 runs after a moving screen, and 7 of 24 after a camera, the recording kept the former picture, frozen.

**Cause.** Recorders change the stage a little apart, so the merged copy has pictures of the former source from after the slide. The index wanted the new source to outlast those, which one picture cannot. And a keyframe among them took the stage back.

**Fix.** A source that ends within 5 s of a screen's start gives way to that screen, unless it has come back after a pause. The slide was stored, so earlier recordings are mended too.
A tester of the fix had the first screen rest too, so that its late keyframe passed for a return. Nothing in a screen's first second does now.

**What it broke.** [A very brief share then stayed](bug-a-brief-share-stays-in-a-recording.md).

**Test.** `TestAStillSlideOutlastsWhatALateRecorderTookOfTheLastSource`.
