# When a trunk was squeezed, a medium tile got nothing for a second

**Found by.** Full-size runs of the all-hands, in three of seven breaches of `base_last`. The last release has it too.

**How it showed.** A tile of a far sender stood for 1.0 to 1.3 s, while others on its relay played that sender's base layer and its own stage played the high one.

**Cause.** The squeeze stopped the medium layer before any notice said so. The slot waited 500 ms for a repair, and up to 160 ms more for its next review.
Only then did it ask for a keyframe of the base layer, which took about 600 ms through the squeezed trunk.

**Fix.** The two waits overlap. The relay asks once a camera's higher layer has stood for 200 ms beside its base layer, and brings the review forward.
The slot still changes only at 500 ms, so a repair that comes in time costs no layer.

**Tests.** `TestTheBaseLayersKeyframeIsAskedForAsSoonAsAHigherLayerFreezes`. In the simulator, the all-hands' squeeze with two relays a region, 180 attendees and a quarter of them on medium tiles broke the promise on 2 of 48 seeds before, and none after. That is too few to prove much; the traces of those two are the evidence for the cause.
A chain of three regions did not show it on 30 seeds. Full size was not run again.

**Cost.** A repair that takes over 200 ms can draw a keyframe of the base layer that nobody needs, once a second at most. On 36 of those seeds the asked-layer share stayed 0.9949, and a run froze for 0.79 s in all, against 0.86 s.

**Limit.** A keyframe that takes over 800 ms is still too late.
