# With one relay of three down, restarting a second stopped all rulings

**Overturned.** [Decisions now need most voters](committing-decisions.md#cost), and one that restarts must hear the others first. The fix below still serves notes.

**Found by.** A tester of the operator's tools. It came with [the fix for rolled-back keepers](bug-a-rolled-back-keeper-counts-itself.md).

**Showed.** The third relay was ready and took joins, but answered every ruling with 503 until the first was back.

**Cause.** The restarted relay could not catch up, and wrote nothing until it had. So the third had no second disk.

**Fix.** A relay that has its own log saves and confirms rulings from its start. Its log goes on stating the shelves that it had whole, and it still vouches for nothing.
Only a missing or discarded log is left alone, so that a restart does not take it for a kept one.

**Test.** `TestAKeeperThatHasNotCaughtUpSavesRulings`.

**Cost.** None. The restarted relay still admits nobody.
