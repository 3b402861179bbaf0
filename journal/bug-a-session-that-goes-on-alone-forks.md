# After a removal, an earlier token could find an older view

**Found by.** The seeded test that was written for [the fix for removals and restarts](bug-a-move-waits-for-good.md). The code before that fix failed 10 of its first 6,000 seeds.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| Two resumes with one token each saved a copy. The first copy's token then gave an older view. | A resume that could not read its cell went on alone, and did not wait for its tombstone. | It waits, as any move does. | `TestASessionThatGoesOnAloneWaitsForItsTombstone` |
| A client that missed its new token was told `ended`. | That tombstone led nowhere. | It leads to the copy, if one member of every majority has shown the record live. | `TestASessionThatGoesOnAloneIsFoundByItsEarlierToken` |
| A resume went on alone though its cell was about to answer. | It had waited 2.3 s, and heard every member. | Members say whether their word will count, and it waits for those. | The seeded test |
| In a cell of four, a relay moved a session and crashed. The earlier token gave the old view. | It did not wait for its own disk, and recovered from two that had no tombstone. | It counts itself, and a cell of four or five needs two tombstones. | `TestAMemberThatMovesASessionLeavesNoEarlierTokenGood` |

**Cost.** Such moves take one more round trip and sync. A holder of an earlier release still does not wait.

**Open.** A session goes on alone if its cell cannot be read after a removal, and its client restates it. If every copy of its tombstone is gone by then, a session that had left goes on, or one that had moved gets a second copy.
That takes the removal of most of its cell, or a removal and a rollback that comes before [the exchange](bug-a-move-waits-for-good.md). `TestARemovalAndARollbackReviveNoSessionThatIsRestated` shows it.
The client needs a token of that session, and gains nothing over having stayed.

**Why no full fix is possible.** The relays that are left hold just what they would if the client had never left. Refusing it would end the sessions of all who fled a region that was then taken out of the file.
