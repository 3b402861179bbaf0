# Going live now and then gave the stage to the backup

A tester of WHIP saw it in about one interval of twenty.

**Cause.** "The later encoder" went by the age of its entry. Going live makes both entries anew, in any order.

**Fix.** It goes by the source's date, which a move now takes from the directory. The first try assumed that it did so already. It kept only a date that the sender had stated, which no encoder does, and the case then failed at the first interval.

**Cost.** Of two encoders that connect within their relays' clock skew, the earlier may count as the later.

## A second cause

The case still failed in 2 runs of 12 on crowded cores. A trace of the claims showed the main encoder yielding 6 ms after going live.
An entry outlasts a short interval or mute, and kept its age. So an encoder whose first picture came after the next tick had been "silent" for the whole interval.

**Fix.** An entry that is listed again after an end is new, as it already was after a long interval.

**Cost.** After a short mute, an encoder waits 0.7 s before it takes a free floor, as after a long one.

**Tests.** `TestAnEncoderThatIsListedAgainIsNotSilentAtOnce`, `TestTheLaterEncoderKeepsTheFloorInAnotherRoom` and `TestASpeakerTakesFloorAndDateBackstageWhoeverIsMovedFirst`.
