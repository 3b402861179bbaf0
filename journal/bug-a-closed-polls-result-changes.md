# A closed poll's result changed after its export

**Found by** a tester of the promises, in plain use.

**Showed.** A program closed a poll and exported it, and read 8 votes. A second later there were 10.

**Cause.** Votes wait up to 0.4 s in a batch. A relay confirmed the closing, and answered the export, with what its stream had without that.

**Fix.** It folds the closing into its board and writes its batch before it answers.

**Test.** `TestAPollsResultStandsOnceItsClosingIsAcknowledged`.
