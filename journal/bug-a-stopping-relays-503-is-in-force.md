# A stopping relay answered a bare 503 for rulings that were in force

**Found by.** A tester of the promises, in a drain beside a paused relay.

**Cause.** A request that the stop cut short got one answer, whether or not its ruling had been sent.

**Fix.** The ledger says when it has first sent a ruling. From then on the 503 has `applied`.

**Test.** `TestAnEndingThatADrainCutsShortIsAnswered`.
