# A still picture from `ingest` can miss a latecomer

**Open** for a live feed that moves and then sends no frames, and for a file whose picture ends before its sound. Filling a file's gaps has added slide shows to the latter, since their last frame is no longer a keyframe. A tester of the connectors played a slide show that had a frame every 40 s. Latecomers had no picture until the next slide.

**Cause.** ffmpeg takes no request for a keyframe. It makes one each second, but none while its input rests.

**Fix.** A file's gaps are filled by ffmpeg's `fps` filter, so a slide show costs as much CPU as a film. That filter holds each picture until the next, so a live feed cannot use it. If its last frame is a keyframe, as each slide is, `ingest` repeats that every 1.5 s.

**What failed.** A tester of the fixes broke two wider ones.

- The camera was published as one that may rest, so that its home kept the picture. There was none after an unmute, and `status` no longer named a hung feed. It also took the feed off the relays' quick path.
- `ingest` answered a request with all frames since the keyframe. Each latecomer then made everybody's picture jump back, and WHEP players stayed on an older frame.

**Not chosen.** Dating the repeat by the clock would run ahead of a feed that has only stalled. So for up to 10 s after going live, the home takes the repeat for the rehearsal's.

**What is left.** A live slide after a rest reaches viewers up to 4 s late, as on the release, and WHEP players skip short ones. That is not traced. The repeat also seems to leave the sound 0.5 s late. Have a second ffmpeg make a keyframe of the last picture.

**Tests.** `TestAFileWhosePictureRestsHasAKeyframeEverySecond` and `TestAStillPictureReachesLatecomersAlsoAfterAFailover`. `TestAPictureThatHasMovedAndRestsReachesLatecomers` is expected to fail.
