# The Go client took live frames for copies

**Found by.** A tester of the fix for [old frames that were handed up again](bug-old-frames-handed-up-again.md), which caused it.

**Seen.** A camera played a clip, and began it again when asked for a keyframe. After a failover of 0.5 s, `OnFrame` got nothing for 10 s, with no notice.
Also, when a viewer's line was out for 0.6 s during real copies, all the old slides were handed up.

**Cause.** After any pause, frames were left out if their bytes equalled the last keyframe and those since. Held frames were released after 0.5 s.

**Fix.** A frame is a copy only if it is also dated one tick after the one before, as a home dates its copies. A keyframe is one only if such a frame follows it.
Known copies are held for 2 s between frames, and for any time within one. A new keyframe drops them.

**Wrong guess.** That cameras could be left unhashed. The list of sources does not say which are encoders, and those rest too.

**Cost.** [Some copies were handed up](bug-some-copies-are-handed-up.md), until a mark took the place of these dates and timers.

**Tests.** `TestNoLiveFrameIsTakenForACopy`, `TestARestingSourcesOldFramesAreNotHandedUpAgain`.
