# A backup that was copied over the old files was trusted

**Found by.** The review of the release at cb3363e.

**Cause.** `cp -a` writes into the existing file, so its inode and birth time stay.

**Fix.** After each append the log gets an extended attribute whose name has its size. `cp` can restore an attribute's value, but removes none. A log that is shorter than a mark is a copy.

**Not taken.** The change time also moves with `chown` or a relabel, which would discard sound logs. A marker file that is renamed at each sync would make backups of a running relay fail.

**Test.** `TestABackupThatIsCopiedOverItsOriginalIsKnown`.

**Cost.** Two more system calls for each sync.

**The limit.** After a snapshot is rolled back, nothing on the disk differs from a true earlier state. Only the change time does on a file system with no such attributes, or after `rsync -aX --inplace`, which removes the mark. A tester of the operator's tools found that one.
`TestALogThatIsRolledBackWithNoMarkOpensAsItWas` shows it.
The cell's merge repairs one such disk. With more, the old files must be deleted first. Rulings [survive one too](bug-a-rolled-back-keeper-counts-itself.md).

A resume can state [`saved`](../docs/protocol.md#failover), the last version of its view that was acknowledged, and both of our clients do. Its session is then repaired from what it restates, or refused.
`TestAClientThatStatesItsVersionGetsNoOlderViewAfterARollback` shows that. A token now carries that number too, as of its last renewal, for 24 more characters (`TestATokenAloneFindsNoViewFromBeforeItsRenewal`).
So a token alone can go back by 20 s at most. A leave and a change of publications have no number, and can still be undone.

## Why it cannot be known

Two things are promised. After all relays crash, a resume gets its last acknowledged view. It never gets an older one. Take any protocol, and a client that resumes with only its token.

1. In the first run view 1 is acknowledged, and every disk is snapshotted. View 2 is then acknowledged. All relays stop, and start from the snapshots.
2. In the second run all relays crash at the instant of the snapshots, before the client has sent view 2. They start at the same time as in the first.

The disks and clocks are the same in both runs, and no memory is left. The client can show the same token: even if each acknowledgement brought a new one, it may have stored only the earlier.
So the relays answer alike. The second run needs view 1, and in the first that is older. Waiting adds nothing. Only a witness that was not rolled back can tell the runs apart: another disk, or the client.

The change time cannot decide either. A log that `rsync -aX --inplace` has put back is the same in its bytes, attributes and times as a sound one whose owner or label was set since, as container platforms do at each start.
Distrusting both would end every session at such a restart, so it would lose acknowledged data, not only time.

**Closed.** What is left lies outside what [the fault model](../docs/promises.md#the-fault-model) assumes of disks. Its test is no longer marked, and checks what the manual says.
