# The lab's attendee lost track of a sender that had two sources

**Found by.** A sweep of new seeds in the simulator: in standstill seed 8800458, a stage "never played again".

**Cause.** The relay was right. A sender had begun a new session during a cut. At the heal its old source was listed for a moment, and then gone. The lab's attendee keeps one source for each sender, so it took the old for the new, and then had none.

**Fix.** It keeps the later by `since`. The audit is unchanged.

**Test.** `TestASendersEarlierSourceDoesNotDisplaceItsLaterOne`.
