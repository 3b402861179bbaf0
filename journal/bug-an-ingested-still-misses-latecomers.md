# A still picture from `ingest` never reached a latecomer

A tester of the connectors played a slide show that had a frame every 40 s. Latecomers had no picture until the next slide.

**Cause.** `ingest` ignored requests for a keyframe, since ffmpeg makes one each second. It makes none while its input rests.

**Fix.** After a second with no frame, `ingest` answers a request with its frames since the last keyframe.

Frames of a mute or a rehearsal are not sent afterwards, unless there is only the one that still stands. So a feed that moved then, and has rested since, [has no picture](bug-no-picture-after-a-mute.md) until its next.

**What failed.** First the camera was published as one that may rest, so that its home kept the picture. A tester of that found no picture after an unmute, and that `status` no longer named a hung feed. It also took the feed off the relays' quick path. Once `ingest` answered requests, the new field was needless, and was deleted.

**Not chosen.** ffmpeg's `fps` filter fills a gap only once it has ended, which is too late for a live feed. Dating the repeat by the clock would run ahead of a feed that has only stalled.

**What is left.** The repeat has an old timestamp, so for up to 10 s after going live the home takes it for the rehearsal's. Viewers get `source_stalled` over a still picture, since nobody can tell it from an encoder that hangs.

**Tests.** `TestAStillPictureReachesLatecomersAlsoAfterAFailover` and `TestOfHiddenFramesOnlyThePresentPictureIsRecalled`.
