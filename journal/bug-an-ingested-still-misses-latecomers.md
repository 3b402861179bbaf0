# A still picture from `ingest` never reached a latecomer

A tester of the connectors played a slide show that had a frame every 40 s. Latecomers had no picture until the next slide, and the others read that its sender had stalled.

**Cause.** ffmpeg makes no keyframe while its input rests. A home keeps the last picture of a screen or a WHIP encoder, but took this feed for an ordinary camera.

**Fix.** A camera can be published with `rests`, and is then kept as a screen is. After a failover the new home has nothing, so `ingest` sends its frames since the last keyframe again.

**Not chosen.** ffmpeg's `fps` filter fills a gap only once it has ended, which is too late for a live feed. Repeating a keyframe by the clock would run ahead of a feed that has only stalled.

**Cost.** One field in a publication and in a listing. An older home ignores it. As for a WHIP encoder, the feed's frame rate is never thinned. Viewers still get `source_stalled` over a still picture, since nobody can tell it from an encoder that hangs.

**Test.** `TestAStillPictureReachesLatecomersAlsoAfterAFailover`.
