# A resting screen's reports stopped its relay again

**Found by.** CI, in `TestARestingScreensReportsStopNobodyElse`. It had passed twice on the same commit.

**How it showed.** Three presenters sent sender reports within their allowance. Their relay took itself for a stopped process, and sent its viewers away.

**Cause.** [The check for a lost slide](bug-a-lost-slide-looks-still.md) sorted all that is kept of the screen at every report, which brought back [an older bug](bug-costly-client.md).
The allowance's first burst then took one turn of 366 to 408 ms, against a lease of 400 ms. So the test failed only now and then.
A sender whose count went up and down also changed the verdict at every report, and each change is a message to every relay.

**Fix.** A layer is judged at most four times a second. Honest senders report about once a second. Under the test's flood the relay takes 3% of a core, against 28%, and no turn is late.

**Wrong guess.** The test was taken for one more that measures the machine. It was right, and is unchanged.

**Cost.** None for an honest sender.

**Test.** `TestAFloodOfReportsAtRestBringsFewVerdicts`, on a simulated clock: 999 changes in a second without the fix.
