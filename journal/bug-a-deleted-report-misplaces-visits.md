# Deleting a report lost visits that went on, and kept one that had ended

**Found by.** A tester of events, and a tester of the promises for the second.

**Showed.** Somebody who was connected beyond a cut during the deletion had no row, and the report claimed to be whole. Somebody who had left just before it came back with their relay.

**Cause.** An erasure goes by the dates of batches. A writer wrote an arrival anew only after a trim, up to a minute later. A closing had the date of its batch, up to 5 s after it.

**Fix.** A writer follows its meeting's erasures. A closing entry repeats the arrival, and goes into a batch of its own date. A reader sees from each relay's mark whether it has yet to write anew, and waits or says so.

**Tests.** `TestAReportHasThoseWhoStayedThroughItsDeletion`, `TestAVisitThatEndedJustBeforeADeletionBeyondACutIsDeleted`.

**Cost.** A visit takes about two thirds more room, on disks and trunks. The format is unchanged.
