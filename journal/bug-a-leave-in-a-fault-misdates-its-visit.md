# A leave during a relay's pause or crash gave a wrong length, or no record

**Found by.** A tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A visit of 4.5 s was recorded as 20.6 s. | The paused relay read the old `leave` as it woke, and dated it then. | A stay lasts until its client was last heard, however it ends. |
| A client that left just after a crash had no record. | It resumed only to leave, and a resume with no media was no stay. | It is one if the visit ends there, as for a removal. |

**Tests.** `TestAStayEndsWhenItsClientWasLastHeard`, `TestAVisitLeavesOneRecord`.

**Cost.** A client whose media has been cut off for seconds when it leaves is recorded up to the cut.
