# A full disk kept erased text

**Found by.** A review of the stores' design.

**Showed.** After an erasure of activity, or a report's deletion, a relay with a full disk kept the text for as long as the disk stayed full.

**Cause.** A log is replaced by writing the new one beside it.

**Fix.** The relay asks two others whether they have synced all that it holds, as one that leaves does. It then deletes its log, and writes the new one from memory.

**Not chosen.** Truncating the log at once: in a cluster of one, or with all disks full, a crash would then lose everything.

**Cost.** A crash in between leaves that relay an empty log, which it fetches again. With under two sound disks elsewhere the text stays, and `status` reports the disk. [The log of rulings](bug-a-full-disk-keeps-an-access-list.md) does the same.

**Test.** `TestAFullDiskForgetsWhatIsTrimmedOnceOthersHaveTheRest`.
