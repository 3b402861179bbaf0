# The judge missed a withheld tile behind a second that it excused

**Found by.** A second reader of an earlier tightening of the judge, who swept 3,348 timings of a new tile.

**Showed.** A tile that could be decoded for 1.8 s before it was first sent passed.

**Cause.** The witness left out any second that overlapped one which it had recorded, though the judge might excuse that one.

**Fix.** It records them all. The judge already counts overlapping breaches once.

**Test.** `TestANewTileIsWithheldOnceItsKeyframeHasCome`.

**Cost.** The lab keeps more records while a tile is starved.
