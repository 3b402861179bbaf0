# A copy that a thin trunk had starved was called ready

**Found by** a tester of the operator's tools, with a trunk of 1 Mbps, a region of one relay, and a crash 3 s after the stop. The recording was `ready`, and its export had 78 pictures of 454.

**Cause.** A recorder covered each window that it attended, whatever the trunk shed. The verdict went by the copies in reach.

**First fix.** A copy stayed `finishing` while a member was away that was last heard to have much more. Sizes do not say which windows are poor, so it was `ready` again once that member came back with a new disk.

**Fix.** Each copy [knows what it lacks](what-a-copy-seeks.md). The recording is `incomplete`, and names those windows, until the good copy returns. The wait by sizes remains for summaries that have not crossed.

**Tests.** `TestAStarvedCopyIsNotReadyWhileTheGoodOneIsAway` and `TestAStarvedCopyIsNotReadyOnceTheGoodOneIsLost`.
