# A second tab said muted and dark while the first was on air

**Found by** a tester of the meeting page, who joined one speaker's link twice.

**Cause.** The gallery gives a person one tile, and drew their own from this tab's tracks alone.

**Fix.** The own tile now shows what the audience has of them, from whichever tab. A lasting notice names what is on elsewhere. Both follow from the meeting's list of sources, so they also cover another device, and a page that crashed.
The other tab is not muted from here: a laptop for slides beside a phone for sound is a fair use. The head count is still of connections.

**Test.** `TestNobodyGoesOnAirUnawares`, which also checks that a tab never takes its own sources for another's.
