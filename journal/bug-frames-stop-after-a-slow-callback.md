# Go's OnFrame stopped for good after a slow callback

**Found by.** The review of the release at cb3363e.

**Seen.** After 4 MiB had waited for the application, and one datagram was lost, no frame came again while media went on arriving.

**Cause.** The client asked once for the keyframe to skip to, and only when another frame came.

**Fix.** It asks every second until that keyframe comes. A source that has fallen silent, such as a resting screen, is asked five times.

**Test.** `TestASlowApplicationGetsFramesAgainThoughAKeyframeRequestIsLost`.
