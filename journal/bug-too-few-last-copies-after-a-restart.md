# Too few last copies after a restart

Two relays of a cell of five [leave](joining-and-leaving.md), and the other three restart. Those cannot recover, since each must merge with three others.
So a session that is away needs four copies, counting last copies and the logs of the three. With fewer it gets `no_quorum`. The tests are in `internal/store/session`.

## Fixed: the three had rejoined

[The outside check](eleventh-check.md) lost one session so, in `members-founded` with seed 4223. All three logs had its latest view, and both last copies.

**Cause.** `mayInherit` ignored every answer of a relay whose name had left, since that may be back with an empty disk. Only its last copy counted, and a session that began after the return has none.
We first blamed the second of the return. The fault lasted as long as the roster names the earlier boot, which is 6 minutes.
It needed no restart either: two rejoined relays and one last copy were not taken for a majority.

**Fix.** A rejoined relay answers like any member for a record in which it shows a write. An answer with no write, or a void one, is still left out.
Counting those too gives an older view, as `TestRejoinedRelaysThatLostASessionDoNotVouchForAnOlderView` shows. The other two tests in `rejoin_test.go` failed before the fix.

## Open: a leaver hands on no copy

Neither case needs a rejoin.

| When | Cause | Test |
|---|---|---|
| Both leavers were cut off while the session was saved | They never had it. A resume cannot tell that from last copies that are out of reach. | `TestASessionThatItsLeaversNeverHadOutlastsAPowerCut` |
| Two of the three leave as well, after the restart | `ownCopies` skips a record whose cell the member has not recovered, since its disk may be old. | `TestASessionOutlastsAPowerCutBetweenTwoWavesOfLeaves` |

For the first, an heir would have to know that it has all of a leaver's copies, and vouch for a missing one. For the second, a last copy would have to say that it is unrecovered, and count like a log.
Each changes a message and the log's notes, and neither is built.
