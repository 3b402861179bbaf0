# One bad sector in a log kept a relay from starting

**Found by** a review of the design. The manual says that a damaged log is refilled, but a failed read made the relay exit. After a power cut, that kept a whole cluster of three down.

**Tried, and undone.** We took an I/O error for damage. A tester of that fix gave a cluster of one an error that passed. It started with no rulings, and admitted a removed person.
Relays on shared storage could all have done the same at once.

**Fix.** Before any store opens, the relay reads each log. While one fails, it asks a running relay, as a relay that joins does, whether all others are up with their disks.
A relay that is itself being refilled does not count. Only then does it set the log aside. It never deletes that, and `status` fails until an operator has.
While it waits it keeps reading, so an error that passes costs nothing.

The only relay of a cluster still exits. It now also does so if its rulings, posts or visits fail their checksum, where it used to overwrite them.

**A wrong step.** At first one of three other relays could be missing. A tester gave two relays of four the same passing error. Each excused the other, and both copies of some rulings were deleted.
Nor may a restored disk count before it has caught up, or a relay of an earlier release that is not ready.
The same tester showed that a lone relay deleted a log that its operator had moved away, and that a relay whose list of members was unreadable did not use its spare one.

**Not chosen.** A rule in each of the seven stores. Posts, for one, take empty neighbours for a new cluster.

**Cost.** Each log is read twice at a start. The relay waits, and says why, while any other is away, or all run an earlier release. A new disk might have been refilled then.

**Tests.** `TestABadSectorInAnyLogIsRefilled`, `TestABadSectorAfterAPowerCutKeepsNoClusterDown`, `TestRelaysWaitOutAReadErrorThatNoOtherCanMakeUpFor`, `TestTheOnlyTwoDisksWithSomeDataWaitOutAReadError`, and the rest of `sector_linux_test.go` in `internal/e2e/members`.
