# Sources that had left a full trunk kept its room from those that stayed

**Found by.** The simulator's sweep: sound seed 2002830.

**How it showed.** A detour had no room for every base layer. The direct trunk came back, and the sources that the detour had barred moved to it. One that was not barred stayed shed for over a second more, while higher layers crossed the other way.

**Cause.** A relay that changes parent goes on asking the last one for a second, though the packets now go the new way. The trunk booked that demand in full, and preferred it as already flowing.

**Fix.** Such a demand says that it is leaving, and its base layer yields to all that stay.

**Tests.** `sources-that-have-left-hold-a-trunks-room-2002830` in `TestRegressionsHoldOnOtherSeeds`, and two cases of `TestAllocate`. On 40 seeds that guided nothing, that scenario broke `base_last` 16 times before, and now never.

**What we did not keep.** Two other changes mended it too. Shedding barred sources first would starve whole meetings whenever the way round is down. Barring every source that is shed would send more of them round than need go.

**Cost.** A demand between relays has one more field, which older relays ignore: their trunks behave as before. A change of parent across a trunk takes one more message.
On a trunk that has no room for every base layer, a leaving picture can stop before its new way brings it.
