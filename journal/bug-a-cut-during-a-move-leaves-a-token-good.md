# A cut during a move left the earlier token good

**Found by.** A review of the fix for [moved sessions](bug-an-earlier-token-revives-a-moved-session.md).

**Showed.** A relay moved a session out of another region's cell, which was cut off from it. A new view and a leave were acknowledged. The earlier token then resumed in that region, with the old view.

**Cause.** The move did not wait for the former record's tombstone.

**What failed.** Reading the former record before the move missed a cut that came just after the read.

**Fix.** If the former cell has a majority without this relay, the copy takes no more writes, and the client gets no new token, until every such majority would meet the tombstone.
The wait also ends when those relays leave the cluster file.

**Tests.** `TestNoSessionMovesWhileItsFormerCellRunsOutOfReach`, `TestACutAtTheEndOfAMoveLeavesNoEarlierTokenGood`, `TestAMoveThatWaitsForItsFormerCellEnds`, `TestAResumeInTheFormerCellFencesAMoveThatWaits`.

**Cost.** One round trip to the former cell in such a move. While that cell is out of reach, changes get `no_quorum`, as they did before the reload.
