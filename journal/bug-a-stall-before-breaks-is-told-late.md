# A picture that stalled and then kept breaking was told of late

**Found by.** The independent check, behind trunks that lag by 2 s. Its tester then showed it in 5 of 5 runs, on a sender's line that lets only keyframes through.

**Seen.** The picture stood for 1.4 s, and then moved only once a second. The notice came 3.3 to 3.9 s after it had stopped.

**Cause.** A run of breaks was dated from the end of its first gap.

**Fix.** It is dated from the last frame before that gap. One break is enough if the picture then stands again.

**Cost.** None.

**Test.** `TestTheStallBeforeABreakCountsTowardsItsNotice`.
