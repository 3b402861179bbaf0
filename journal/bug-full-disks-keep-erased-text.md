# A full disk keeps erased text unless others work

**Open.** It is what the fixes for [posts](bug-a-full-disk-keeps-erased-text.md) and [access lists](bug-a-full-disk-keeps-an-access-list.md) leave. `TestALoneFullDiskForgetsWhatIsTrimmed` shows it.

**Shows.** With under two sound disks elsewhere, erased or deleted text stays on a full one until that has room. `status` reports the disk.

**Cause.** A log is replaced by writing the new one beside it. Deleting it first would risk everything else that it holds.

**Not tried.** Overwriting the text in place. A frame has one checksum, so a crash in between would damage the only copy, and a file system that copies on write needs room for that too.

A spare file of the log's size would give the rewrite its room. It doubles every store's use of the disk, and changes how all of them save, so it was not built.
