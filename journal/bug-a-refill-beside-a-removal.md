# A disk that is refilled beside a removal still counts as lost

**Open.** A reader of changed tests found that the storms of `store/quorum` excuse it. Without the excuse, 5 of 600 seeds with removals lose a session.

**Shows.** One relay of a cell is taken out of the file without leaving. A second loses its disk, is refilled and is ready. A third, which still has the old file, then loses its disk, and the second restarts. A client that was away is told `ended`, even once the first is back.

**Cause.** The session's last write may have been on the first two alone. So the second stays in doubt of the copy that it gets, and keeps it only in memory.

If the third has the new file, its pledge to the second saves the session. Our first two tests gave it that, and passed.

**Why the excuse stays.** Trusting that copy [served an older view](bug-a-move-waits-for-good.md).

**What was tried.** To save the copy with its doubt would not be enough: the session is lost with no restart too. When the third asks, the second declares its doubt, and forgets that the third had once vouched for the copy.
A trial kept that word. The session was then found, and 600 seeds of the storms passed. But by reading, the third can void the record on that declaration while the second later becomes sure of it. A holder leaves a void record without waiting for its tombstone, so an earlier token could find an older view. It was left out.

**Test.** `TestASessionOutlastsTwoLostDisksWhileAThirdRelayIsOutOfTheFile`.
