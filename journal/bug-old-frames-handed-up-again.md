# `OnFrame` handed up a resting encoder's old frames again

**Found by.** A tester of the two clients.

**Seen.** After slide 3 a Go viewer was given slides 1, 2 and 3 again, every 8 s.

**Cause.** When anybody asks a resting source for a keyframe, its home sends all since the last one again, as new packets, to every viewer. The Go client itself asks 3 s after any last frame, as a browser does.

**Fix.** The client keeps a hash of each frame that it has handed up since a keyframe. After a rest, frames that repeat them all, [and are dated as copies](bug-live-frames-taken-for-copies.md), are left out, since they leave a decoder where it was.
If only some repeat, they are handed up: a sender may go back to its first slide. A source that leaves the view or the list is forgotten, since its decoder may be gone.

Not to ask would have left the copies that a newcomer causes. A mark on the copies would have changed two formats.

**Cost.** A new keyframe that equals the last, byte for byte, comes up to half a second late. `OnPacket` still gets the copies, under new origins.

**Test.** `TestARestingSourcesOldFramesAreNotHandedUpAgain`.
