# A backup that was copied over the old files was trusted

**Found by.** The review of the release at cb3363e.

**Cause.** `cp -a` writes into the existing file, so its inode and birth time stay.

**Fix.** After each append the log gets an extended attribute whose name has its size. `cp` can restore an attribute's value, but removes none. A log that is shorter than a mark is a copy.

**Not taken.** The change time also moves with `chown` or a relabel, which would discard sound logs. A marker file that is renamed at each sync would make backups of a running relay fail.

**Test.** `TestABackupThatIsCopiedOverItsOriginalIsKnown`.

**Cost.** Two more system calls for each sync.

**Open.** After a snapshot is rolled back, nothing on the disk differs from a true earlier state. Only the change time does on a file system with no such attributes, or after `rsync -aX --inplace`, which removes the mark. A tester of the operator's tools found that one.
`TestALogThatIsRolledBackWithNoMarkIsKnown` shows it.
The cell's merge repairs one such disk. With more, the old files must be deleted first. Rulings [survive one too](bug-a-rolled-back-keeper-counts-itself.md).

**Why no full fix is possible.** If every copy of a write is rolled back, the cluster is in a state that it truly had before, and a restart from that state must serve it. No wait helps, since no relay is left that knows better.
The change time cannot decide either. A log that `rsync -aX --inplace` has put back is the same in its bytes, attributes and times as a sound one whose owner or label was set since, as container platforms do at each start.
Distrusting both would end every session at such a restart, so it would lose acknowledged data, not only time.
