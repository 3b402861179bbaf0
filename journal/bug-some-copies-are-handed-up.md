# `OnFrame` was still given some copies of a resting source's frames

**Found by.** A tester of the fix for [old frames that were handed up again](bug-old-frames-handed-up-again.md), and the fix for what that tester found.

**Seen.** A Go viewer of a resting screen or encoder was given frames that it had had:

- a keyframe that no frame had followed, each time that the home repeated it;
- all since the keyframe, if the viewer's line was out for 0.5 s just after the keyframe's copy, or for 2 s between two later ones.

**Cause.** Copies were known by being dated one tick apart, which takes two frames. Timers guessed where they had ended.

**Fix.** The home marks each copy, and the last of them. Between relays the mark takes two spare bits of a frame's notes, which earlier relays pass on and ignore.
A viewer gets it in the header extension `urn:trunkline:copy`. The client's timers and its reading of dates are gone.

**What failed.** Going by equal bytes alone froze a camera that played a clip. A mark alone does not do either: a viewer may have missed the keyframe, or been sent only some frames, and then needs the copies. So the hashes stay.
Simply adding the mark made a full packet too large for a 1,280-byte path. The home now cuts a copy's last packet in two if it has over 1,180 bytes.

**Cost.** A new, optional header extension, and 4 bytes for each copied frame. While the home or the viewer's relay is of an earlier release, all copies are handed up, as they were then.

**Tests.** `TestCopiesAreKnownWhenAloneOrLate`, `TestAViewerOnAnotherRelayIsGivenEachSlideOnce`, `TestCopiesAreMarkedAndStillFitEveryPath`.
