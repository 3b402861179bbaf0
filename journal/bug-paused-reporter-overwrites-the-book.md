# A reporter that was paused in a request overwrote its successor's book

**Found by.** The review of the release at cb3363e.

**Showed:** events came again under new ids, or were lost if the receiver had been down.

**Cause:** a book's version was the clock. The old reporter woke, took the delivered event off its queue, and so dated its stale book now.

**Fix:** versions count up from a ballot, and no clock is in them. A relay changes the book only while it is in office, and any higher ballot ends that.
The 3 s for which a new reporter waited for the old one to notice are gone.

**Tests:** `TestAReporterThatWasPausedInARequestRepeatsNothingUnderNewIDs` and `TestAReporterThatWasPausedInARequestLosesNoEvent`.

**Cost:** the questions have two new fields, which an older relay skips. An older reporter knows no ballots, so the fault stays until the first relays are upgraded.
