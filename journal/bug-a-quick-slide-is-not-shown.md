# On a busy machine, the second of two quick slides is sometimes never shown

This is open.

**Found by.** The full suite, in the test of [a canvas at rest](bug-resting-canvas-after-a-move.md).

**How it shows.** A shared canvas draws two slides 40 ms apart, and rests. A browser viewer keeps an older slide, for at least a minute in the suite's run. It needs no move.
With five such meetings on three cores, 4 of 19 runs of six slides each had one that was not shown within 15 s.

**What is known.** In those four the sender's track had the right slide. The library had repeated it, and the browser counted it as sent on both layers. In two, the viewer showed neither of the new slides.
So it is lost after the encoder: in the sender's queue, in the relay, or in the viewer, which draws a frame only from that frame's own callback (`web/src/slot.js`). No fix has been tried.

**Test.** `TestTheSecondOfTwoQuickSlidesIsShown`. It is the second half of the test that found it, unchanged but for its mark.
