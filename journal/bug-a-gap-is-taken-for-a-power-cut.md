# A lost stretch of a recording was taken for a power cut

**Found by** a run of 16 random faults on virtual time. All the recorders went down together, and others replaced them. Every replacement then lost its disk before the first ones returned.
The 11 s that only the replacements had were lost, and the recording was `ready` with nothing `missing`.

**Cause.** To the recorders that return, this looks like [a power cut of the cluster](the-account-of-a-recording.md#gaps-that-are-no-loss). Nothing that survived knew of the replacements.

**Tried.** Counting more witnesses, and doubting the time of a copy that is found gone. Both need a survivor that had heard of the lost copy.

**Fix.** A recorder that begins late notes in the ledger the window of the first piece that it has saved. A gap with such a window in it is never closed.
A note of the copy itself would have had to be withdrawn at each rightful drop. A window needs no such thing: once another copy has taken it, it is in no gap.

**Cost.** One lasting ruling for each recorder that is replaced or restarted. A relay of an earlier release writes none, and heeds none.

**Test.** `TestAGapThatOnlyLostReplacementsCoveredIsNamed`.
