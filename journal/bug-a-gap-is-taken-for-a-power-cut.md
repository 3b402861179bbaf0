# A lost stretch of a recording is taken for a power cut

**Open.** All the recorders go down together, and others replace them. Every replacement then loses its disk before the first ones return. What only the replacements had is lost, and the recording is `ready` with nothing `missing`.
A run of 16 random faults on virtual time showed it, with 11 s lost.

**Cause.** To the recorders that return, this looks like [a power cut of the cluster](the-account-of-a-recording.md#gaps-that-are-no-loss). Nothing that survives knows of the replacements.

**Tried.** Counting more witnesses, and doubting the time of a copy that is found gone. Both need a survivor that had heard of the lost copy.

**What to build.** Each new recorder could note itself in the ledger, which outlives its disk.

`TestAGapThatOnlyLostReplacementsCoveredIsNamed` shows it.
