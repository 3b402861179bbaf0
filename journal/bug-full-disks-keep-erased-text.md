# A full disk keeps erased text unless others work

**Fixed.** It was what the fixes for [posts](bug-a-full-disk-keeps-erased-text.md) and [access lists](bug-a-full-disk-keeps-an-access-list.md) had left.

**Shows.** With under two sound disks elsewhere, erased or deleted text stays on a full one until that has room. `status` reports the disk.

**Cause.** A log is replaced by writing the new one beside it. Deleting it first would risk everything else that it holds.

**Not tried.** Overwriting the text in place. A frame has one checksum, so a crash in between would damage the only copy, and a file system that copies on write needs room for that too.

**Fix.** Each log that must forget keeps its next draft ready: an empty file with as many blocks as the log (`disklog/spare.go`). It takes no write that both could not hold. An erasure of activity also asks every relay whether its disk has forgotten, and names those that have not.

**Not chosen.** One spare for a whole data directory, which is deleted to make room. Any other writer can take that room first, and the logs would need a common lock. A spare for each costs the size of the two smaller logs more.

**What stays.** A file system that reserves no blocks, such as ZFS, has no spare. Nor has a disk that was already full at the upgrade. Those forget once two others have all that they hold, as before.

**Tests.** `TestALoneFullDiskForgetsWhatIsErased`, on a real disk of 1 MB, and `TestAnErasureNamesEachDiskThatStillHasTheText`. `TestALoneFullDiskForgetsWhatIsTrimmed` had a disk that took no write at all, and now has one with a spare.
