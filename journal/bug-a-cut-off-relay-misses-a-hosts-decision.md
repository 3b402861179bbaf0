# A relay that is cut off misses a removal, new rules or a poll's closing

**Open.** The manual has always said so. A review of its caveats counted it as a bug.

**Shows.** A removed person watches on beyond a cut, and votes there count though the poll is closed. `TestARemovalHoldsBeyondACut` and `TestAClosedPollTakesNoVoteBeyondACut` show it.

**Cause.** That side sees the same as when the other side is dead.

**Why it is not fixed.** Shutting everybody out there would stop media in every cut and after every loss of a region. Refusing votes on the smaller side would not help when the host is on it, or the sides are equal.
Dropping late votes at the heal would lose acknowledged ones. None of these was built.
