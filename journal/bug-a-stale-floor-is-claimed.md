# A sender that moved took the floor from the speaker

**Found by.** The simulator's sweep (`-sound`, seed 3), as a base layer that a trunk withheld.

**How it showed.** After a partition, followers saw an earlier speaker for 1.5 s while another talked.

**Cause.** The sender moved to a relay that had been cut off, and still named it as the speaker. That relay put it right 50 ms later, before media was up.
The client kept the floor for a claim from before its move, dated it from the stale notice, and restated it. That date beat the true speaker's.

**Fix.** In both clients, the relay that gave the floor can take it back at any time.

**Tests.** `TestAFloorThatTheNewRelayTakesBackIsNotRestated`, and its twin in `web/test/claim.test.js`.

**Cost.** None.
