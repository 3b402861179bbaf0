# A webhook said that a meeting had ended, when its relay was only out of reach

**Found by** a reader of the manual, which admitted it.

**Cause.** After 30 s of a relay's silence its stays are closed, and the events looked like any others.

**Fix.** Such an end carries `"presumed": true`. Waiting for the relay was set aside: with a dead one, its meetings would never end, and no later meeting of those names could start.

**Test.** `TestAnEndThatRestsOnSilenceSaysSo`.
