# Disks that filled together left a gap in a recording

**Found by** a tester of recordings, with small mounted disks. Another program filled both recorders' disks at once. The recording was `incomplete` by 2 s, and lacked up to 0.7 s of pictures.

**Cause.** What came before the successors began was only in the old recorders' memory. Nobody could fetch it from there, and after the stop it was dropped with their copies, since the others had all that was on disk.

**Fix.** A recorder whose disk fails says which windows wait for it, and the other holders take those from its memory. Nobody vouches for its copy while lacking one.

**Wrong guess.** To take only the windows that no copy covers. A successor covers its second window, though its first picture may come later.

**Cost.** A few pieces are fetched again whenever one recorder's disk fails.

**Test.** `TestARecordingIsWholeThoughAllItsRecordersDisksFillAtOnce`.
