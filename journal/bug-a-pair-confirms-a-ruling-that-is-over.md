# A pair acknowledged a ruling that ended when its issuer's clock was put right

**Found by.** A review of the fix for [wrong clocks](bug-a-wrong-clock-loses-rulings.md).

**Cause.** Neither relay of a pair can outvote the other, so both went by the earlier date. A removal that was dated a year back was confirmed.

**Fix.** A relay confirms only a ruling that is in force by the later date too.

**Test.** `TestAPairAcknowledgesNoRulingThatEndsWhenAClockIsPutRight`.

**Cost.** While half of the clocks are far from the rest, a ruling that is made on the earlier half gets `no_quorum`. It still holds meanwhile.
