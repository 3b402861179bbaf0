# A former connection retires a session

**Open.** A client is cut off from its session's cell, and resumes on the cell's side. Its first connection stays open, as when its line has gone silent. The second then ends before the cut heals.
After the heal, its token alone gets `no_quorum` or `ended`, though the cell has its latest view. A client that restates its view goes on, as ours do. No older view is served.

The [eleventh](eleventh-check.md) and [twelfth](twelfth-check.md) checks saw it in `hop-disks`, where a power cut ends the second connection.

**Cause.** After 5 s the first connection's relay copies the session beyond the cut, and sets the record's retired bit. That bit does not say which holder set it, so it also voids a later holder's writes.
A holder that is still there at the heal copies its record again.

**What to build.** The bit could name its holder's incarnation. Earlier releases set the plain bit, so that needs two steps of upgrade.

The test is `TestAConnectionThatWasLeftBeyondACutRetiresNoLaterView`.
