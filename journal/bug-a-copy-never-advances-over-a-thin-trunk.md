# Over a thin trunk, a lost copy was never made again

**Found by** a tester of the operator's tools. A trunk of 1 Mbps stayed full for 250 s, and no piece of a recording of 6 Mbps was saved.

**Cause.** A round of repairs ended after a minute, and dropped the four pieces that were under way.

**Tried.** Each round that was cut short gave the next a minute more. A tester of that fix got 4 of 13 pieces in 250 s, since each cut still wasted up to four.

**Fix.** A round saves each piece that has come, and the next goes on with the chunks of the rest. With no limit at all, one slow source would keep a holder from better ones.
Half of that trunk also went to chunks that were asked for again while they waited behind another fetch's. A fetch now waits as long as those come.

**Tests.** `TestACopyIsMadeOverATrunkThatTakesMinutesForAFewPieces`, `TestFetchesThatShareAThinPathGetEachChunkOnce` and `TestAFetchThatRunsOutOfTimeGoesOnWhereItWas`.
