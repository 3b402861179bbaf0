# A relay that woke from a short stop threw away the media in its socket

**Found by.** The simulator's sweep, as `harsh/129`.

**How it showed.** After a stop of about 400 ms, one base layer was missing for a second beside other sources' higher layers.

**Cause.** The relay's links had run out by its own clock, so it dropped what they had brought meanwhile. Those packets had spent their tickets, so each stream needed a keyframe.
If one had been among them, the next waited a second at the sender's gate. We had thought that only a longer lease could mend that.

**Fix.** A link that has run out unseen still delivers its media, unless that is too late to play. It sends nothing, and ends as before. The next link goes on from the parent's cache.

**Result.** With three pauses of 380 to 730 ms in each, 8 of 1,000 seeds failed before and 2 after, by `-run TestShortStops -seeds 1-1000`. One of those [is open](bug-stops-cost-a-link-its-media.md), and the other is on a congested trunk.

**Test.** `TestAStopThatOutlastsALeaseCostsNoKeyframe`.

**Cost.** A relay that wakes sends its viewers up to 1.5 s of media at once, as it already did after a stop of under 400 ms.
