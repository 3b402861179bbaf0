# Over a thin trunk, a lost copy was never made again

**Found by** a tester of the operator's tools. A trunk of 1 Mbps stayed full for 250 s, and no piece of a recording of 6 Mbps was saved.

**Cause.** A round of repairs ended after a minute, and dropped the four pieces that were under way.

**Fix.** Each round that is cut short gives the next a minute more. With no limit at all, one slow source would keep a holder from better ones.

**Test.** `TestACopyIsMadeOverATrunkThatTakesMinutesForAFewPieces`.
