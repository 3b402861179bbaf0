# A cut that healed during a look reported one meeting as two

**Found by.** A search for unsteady tests, on the day of the fix for meetings that pass with no majority in reach. It was in no release.

**How it showed.** `TestASenderThatLeavesAMinorityMakesNoEvent` failed in 27 of 72 runs of two of its cases under the race detector, which shuffles goroutines, and never without it. The receiver was told that a meeting ended and started again, when its sender had only moved across the cut.

**Cause.** A relay finds that it reaches no majority, and then looks at the meetings to note them. If the cut healed between the two, it saw the sender who had moved, and noted a second start. The end that it had noted was then no longer the last word on that sender, and so was believed.

**Fix.** A look is not noted if most relays are in reach when it ends. `TestACutThatHealsDuringALookMakesNoEvent` shows it, and the two cases passed 148 runs of 148.

**Cost.** What only that last look would have seen is left to the next reporter's first.
