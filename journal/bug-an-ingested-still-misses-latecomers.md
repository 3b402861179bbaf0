# A still picture from `ingest` never reached a latecomer

A tester of the connectors played a slide show that had a frame every 40 s. Latecomers had no picture until the next slide, and the others read that its sender had stalled.

**Cause.** ffmpeg makes no keyframe while its input rests. A home keeps the last picture of a screen or a WHIP encoder, but took this feed for an ordinary camera.

**Fix.** A camera can be published with `rests`, and is then kept as a screen is. After a failover, an unmute or going live the home has nothing, and asks for a keyframe. `ingest` then sends its frames since the last one again. At first it did so only at a failover, and a tester of the fix went live with no picture.

Frames of a mute or a rehearsal are not sent afterwards, unless there is only the one that still stands. So a feed that moved then, and has rested since, [has no picture](bug-no-picture-after-a-mute.md) until its next.

**Not chosen.** ffmpeg's `fps` filter fills a gap only once it has ended, which is too late for a live feed. Repeating a keyframe by the clock would run ahead of a feed that has only stalled.

**Cost.** One field in a publication and in a listing. An older home ignores it. As for a WHIP encoder, the feed's frame rate is never thinned. Viewers still get `source_stalled` over a still picture, since nobody can tell it from an encoder that hangs.

**Test.** `TestAStillPictureReachesLatecomersAlsoAfterAFailover`.
