# A screen that was shared for a moment can stay in a recording

**Open.** If a screen is shared for under a second over one that rests, the recording shows it until that one's next keyframe. This is the cost of [a fix for a commoner fault](bug-a-still-slide-is-left-out-of-a-recording.md), whose author listed it.

**Cause.** The first screen's return is stored just as a keyframe is that a recorder took before it changed.

**What to build.** A recorder would note the end of each screen, also when another picture follows. This was not tried.

`TestASlideReturnsAfterAScreenThatWasSharedForAMoment` shows it.
