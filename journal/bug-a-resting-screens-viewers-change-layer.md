# A resting screen's viewers were moved off a layer that had the slide

**Found by.** A tester of the fix for [the old slide that stayed](bug-old-slide-stays.md), which caused the first case.

| Seen | Cause | Fix |
|---|---|---|
| One layer's slide was repaired. The other layer was stopped 2.25 s later, and its viewers got `layer_not_sent` until the next slide. | Layers were compared by when their frames arrived, so the late one looked newer. | A layer is not behind if, by the sender's reports, its picture is dated within 100 ms of the other's. |
| With no fault, a viewer of the upper layer fell to the base layer and climbed back every 8 s, and was given all the slides each time. | The home repeated the base layer for another viewer, and the upper one looked frozen beside it. | Copies, which are dated one tick apart, do not show that the base layer runs. |

**Not chosen.** Taking a repaired frame for no news. A slide that is on one layer only, and is repaired, would then never reach the others.

**Cost.** Layers are still compared by arrival until the sender's first report. A sender whose timestamps stand still while it rests may not have a lagging layer noticed.

**Tests.** `TestASlideThatComesLateOnOneLayerStopsNoOther`, `TestALayerWhosePictureIsDatedEarlierCatchesUp`, `TestCopiesOfTheBaseLayerLowerNoViewer`.
