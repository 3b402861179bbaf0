# Going live now and then gave the stage to the backup

A tester of WHIP saw it in about one interval of twenty.

**Cause.** "The later encoder" went by the age of its entry. Going live makes both entries anew, in any order.

**Fix.** It goes by the source's date, which a move now takes from the directory. The first try assumed that it did so already. It kept only a date that the sender had stated, which no encoder does, and the case then failed at the first interval.

**Cost.** Of two encoders that connect within their relays' clock skew, the earlier may count as the later.

**Tests.** `TestTheLaterEncoderKeepsTheFloorInAnotherRoom` and `TestASpeakerTakesFloorAndDateBackstageWhoeverIsMovedFirst`.
