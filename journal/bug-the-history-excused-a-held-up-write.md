# The simulator's judge of rulings excused too much

**Found by.** [A reader of changed tests.](tenth-reading.md)

**Cause.** A write could stand if any earlier one of its caller was not overruled. A write with no reply never is, so one lost request excused the return of all its caller's later ones.

**Fix.** Only an earlier write that was acknowledged in a cut counts. 200 seeds pass.

**What failed.** With no excuse at all, nothing could stand in `rulings-in-a-cut.yaml`: a caller overruled a stranger on one side of the cut, and then wrote on the other.

**Test.** `TestAHeldUpWriteExcusesNoReturnOfItsCallersLaterOne` failed before.
