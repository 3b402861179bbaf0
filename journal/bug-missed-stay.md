# A relay that recovered between its hello and the join never said `stay`

**Found by.** The outside check, in `partition-random` with seed 2801.

**How it showed.** A relay was stranded for 38 ms. A client that had its hello then joined with `last_resort`, kept looking, and left for the other half of a split.

**Cause.** `stay` and `move` went only to clients that had joined.

**Fix.** After its answer, a join gets `stay` or `move` if the relay's standing is no longer that of the hello.

**Test.** `TestAJoinIsToldWhatHasChangedSinceItsHello`.

**Cost.** None.
