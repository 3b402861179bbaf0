# Two meetings that end in one cut share their lists for good

**Open, with no test.** One was written, but these steps did not show the fault in the simulated network.

**Found by** a tester of the promises. A meeting was ended on one side of a cut. The next was held and ended on the other. The first one's export then had the questions of both.

**Cause.** By reading, the ledger keeps only the last ending. `successor` takes that for the next meeting's start, so no post counts as late.

**Not tried.** Saving the earlier ending's date in the meeting's activity.
