# `OnFrame` is still given some copies of a resting source's frames

Open.

**Found by.** A tester of the fix for [old frames that were handed up again](bug-old-frames-handed-up-again.md), and the fix for what that tester found.

**Seen.** A Go viewer of a resting screen or encoder is given frames that it has had, and ends on the right picture:

- a keyframe that no frame has followed, each time that the home repeats it;
- all since the keyframe, if the viewer's line is out for 0.5 s just after the keyframe's copy, or for 2 s between two later ones.

**Cause.** Copies are known by being dated one tick apart, which takes two frames. A keyframe alone may be the sender's own. Copies that pause may have ended, at a slide that the sender has gone back to.

**What failed.** Going by equal bytes alone left out these too, and froze a camera that played a clip. A mark on each copy would do it, in the trunk's format and the clients'. That has not been tried.

**Test.** `TestCopiesThatTheirDatesDoNotShowAreNotHandedUp`, expected to fail.
