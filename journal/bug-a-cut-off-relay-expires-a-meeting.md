# One cut-off relay expired a meeting that was in use

**Found by.** A tester of the operator's tools.

**Showed.** A replica was cut off as the last post that it had turned 7 days old. The others had a newer one. At the heal the first was gone everywhere.

**Cause.** The replica took silence for "nothing newer", and a trim spreads.

**Fix.** A replica trims only when at most one relay has been away for the last minute, since one alone acknowledges nothing. Lists still leave out what seems expired, and have it again at the heal.

**Cost.** With two relays dead, the larger side keeps expired records for 30 days more. Waiting for good would fill the cluster. So a cut of over 30 days can still lose the items from before it.

**Tests.** `TestNoSideOfACutExpiresAMeetingThatTheOtherUses`, `TestTwoDeadRelaysOnlyPutAnExpiryOff`.
