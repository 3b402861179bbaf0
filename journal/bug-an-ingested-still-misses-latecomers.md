# A still picture from `ingest` missed latecomers

**Found by.** A tester of the connectors, who played a slide show that had a frame every 40 s. Latecomers had no picture until the next slide.

**Cause.** ffmpeg takes no request for a keyframe. It makes one each second, but none while its input rests.

**Fix.** A file's gaps are filled by ffmpeg's `fps` filter, so a slide show costs as much CPU as a film. That filter holds each picture until the next, so a live feed cannot use it, and it ends with the picture's track.
So `ingest` also repeats its last picture every 1.5 s (`internal/ops/ingest/still.go`). If that is no keyframe, a second ffmpeg decodes the frames since the last one, and makes one.

**What failed.** Testers of the fixes broke three others.

- The camera was published as one that may rest, so that its home kept the picture. There was none after an unmute, and `status` no longer named a hung feed. It also took the feed off the relays' quick path.
- `ingest` answered a request with all frames since the keyframe. Each latecomer then made everybody's picture jump back, and WHEP players stayed on an older frame.
- Only a last frame that was a keyframe was repeated. With the filter that lost a slide show whose sound goes on.

**Cost.** A feed that has only stalled, for over 1.5 s, goes on at its next keyframe, so up to a second of its pictures is skipped.

**Not chosen.** Dating a live feed's repeat by the clock would run ahead of a feed that has only stalled. So for up to 10 s after going live, the home takes it for the rehearsal's. A file's repeat is dated by its sound.
A live feed's last frames also [stay in ffmpeg](bug-a-slow-live-picture-lags.md).

**Tests.** `TestAFileWhosePictureRestsHasAKeyframeEverySecond`, `TestAStillPictureReachesLatecomersAlsoAfterAFailover`, `TestAPictureThatHasMovedAndRestsReachesLatecomers` and `TestAFeedThatGoesOnAfterARemadeKeyframeWaitsForItsOwnNext`.
The third had made-up frames, which no decoder could read. It now has real ones, and looks at the latecomer's pixels.
