# A copy that a thin trunk has starved is called ready

**Open.** If the only copy with the best layer is lost with its disk before the others have taken from it, the recording is `ready` with what they have: a lower layer, or few pictures. So it is if that holder went away long before the stop, and has not returned.

**Found by** a tester of the operator's tools, with a trunk of 1 Mbps, a region of one relay, and a crash 3 s after the stop. The export had 78 pictures of 454.

**Cause.** A recorder covers each window that it attends, whatever the trunk sheds. The verdict went by the copies in reach.

**Mended so far.** A copy stays `finishing` while a member is away that was last heard to have over 9 s more. `TestAStarvedCopyIsNotReadyWhileTheGoodOneIsAway` shows it.
Its export then needs `--partial` (`TestARecordingThatStaysFinishingIsExportedOnlyInPart`), and its event waits until that relay returns or is taken out. [The status fails](bug-a-starved-copy-counts-as-whole.md) too.

**What is left.** The other copies know only that they were smaller, not in which windows. A recorder would have to leave out of its account each window in which it got less than it asked for. A sender's own thin line would then make recordings `incomplete`, so this was not built.

`TestAStarvedCopyIsNotReadyOnceTheGoodOneIsLost` shows it.
