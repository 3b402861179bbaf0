# A relay did not warn that it had no room for a brief visit

**Found by.** A rerun of an earlier tester's case, which waits for that warning.

**Showed.** After 65,536 brief meetings, visits were left out. Reports said so, but the relay's log did not.

**Cause.** A write is split into batches, and only the last one counted. With no open connection that one is tiny, and gets the room that is kept for erasures.

**Fix.** Any batch that is refused gives the warning.

**Test.** `TestARelayWarnsOfABriefVisitForWhichThereIsNoRoom`. The case now runs to its end, and passes.
