# Of two pins with one version, the wrong one stood

**Found by.** The simulator, on seed 8800157 of `TestRulings`.

**Showed.** A pin with `If-Match` beat one that it had not seen.

**Cause.** A ruling's position leaves its value out. The merge took the two for copies, and kept the greater value without looking at their ranks.

**Fix.** Ranks decide between different values of a meeting's register too.

**Test.** `TestAConditionalPinLosesToOneOfTheSameVersionThatItDidNotSee`.
