# The simulator's judge of rulings excused too much

**Found by.** [A reader of changed tests.](tenth-reading.md)

**Cause.** A write could stand if any earlier one of its caller was not overruled. A write with no reply never is, so one lost request excused the return of all its caller's later ones.

**Fix.** The excuse is deleted. No seed that CI runs needed it.

**Test.** `TestAHeldUpWriteExcusesNoReturnOfItsCallersLaterOne` failed before.
