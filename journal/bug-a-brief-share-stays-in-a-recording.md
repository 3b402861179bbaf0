# A screen that was shared for a moment stayed in a recording

**Found by** the author of [a fix for a commoner fault](bug-a-still-slide-is-left-out-of-a-recording.md), which caused it. If a screen was shared for under a second over one that rested, the recording showed it until that one's next keyframe.

**Cause.** The first screen's return was stored just as a keyframe is that a recorder took before it changed.

**Fix.** Each recorder notes when each share begins and ends. A keyframe gives way only to a screen that was still shared a second later.
Earlier releases pass over the notes. Their recordings have none, so there only a keyframe within 150 ms of the change gives way.

**Not chosen.** A black picture after each share. It would flash before the next picture, and a recorder that had not yet shown the screen would write none.

**Tests.** `TestASlideReturnsAfterAScreenThatWasSharedForAMoment`, and with relays `TestARecordedSlideReturnsHoweverBriefTheShareOverIt`.
