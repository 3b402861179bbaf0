# A link that was lost during a drain froze pictures for 1.2 s

**Found by.** A tester of [the fixes for gaps at a drain](bug-a-gap-at-a-drain.md), on real relays. Before those it was usually 0.6 s.

**Cause.** The link is the one between a sender's new home and a neighbour. The old home takes the opening keyframe without that neighbour's ticket, since the neighbour is about to ask for itself.
When it came back to the old home, the keyframe was there and its ticket was at the new home. No second copy may enter the old home, so the neighbour waited at the gate.

**Fix.** Transfers, which moved only regions' tickets, now move a relay's too, once the route to it leads over another relay that claims them. The picture is back as soon as the link's loss is known.

| Six real relays, with the link cut 0.1 or 0.2 s before the drain | The longest gap, in four runs |
|---|---|
| e234fa3c | 0.36 to 0.58 s |
| 442cbcd2 | 0.60 to 1.16 s |
| Now | 0.32 to 0.51 s |

**What failed.** The neighbour stated its demand again: 0.7 to 1.2 s. To let the old home draw its neighbours' tickets again gave 0.3 to 0.5 s, but brings the same gap with no fault at all.

**Cost.** A transfer has one more field. An earlier release ignores it, so its neighbour waits for the next keyframe, as it did.

**Test.** `TestANeighbourWithNoLinkToASendersNewHomeGetsItsOpeningKeyframe` failed before.
