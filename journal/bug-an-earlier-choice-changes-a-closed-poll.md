# An earlier choice, made again, changed a closed poll

**Found by** a tester of the promises. Ann voted A, changed to B on the larger side of a cut, and picked A on the smaller side after the closing. That was acknowledged, and the result changed at the heal.

**Cause.** Any vote with the choice that stood on its relay passed for a repeat. It skipped every check, and was saved with its new version.

**Fix.** Only a vote with no higher version is a repeat, so it can beat nothing.

**Cost.** A client that gives no `version`, and repeats a vote after the closing, is told that the poll is closed.

**Test.** `TestAnEarlierChoiceThatIsMadeAgainChangesNoClosedPoll`.
