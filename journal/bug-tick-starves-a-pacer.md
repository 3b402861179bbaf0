# A relay with 112 clients starved a policed trunk or last mile

**Found by.** The review of the release at cb3363e.

**How it showed.** With no fault, a stage played 13% of the time across a trunk that had room.

**Cause.** Such a relay wakes every 12 ms, or up to 60 under a quota. A pacer before a shallow queue saves up 4 ms. So the relay sent a third of what it had dealt out.

**Fix.** A pacer with a backlog names the last instant at which it loses no sending time (`SendBy`), and the loop wakes by then, whatever its tick.

**Tests.** `TestATickDoesNotStarveAPolicedLastMile`, `TestATickDoesNotSlowAPacedTrunk` and `TestATaskCanWakeTheLoopWithinATick`. In the lab, one run each:

| Scenario in `scenarios/faults` | Violations before | After | Relays' cores |
|---|---|---|---|
| `full-gateway-starves-a-limited-trunk` | 35 | 0 | 0.18, then 0.23 |
| `full-relay-starves-a-policed-viewer` | 8 | 0 | 0.10, then 0.12 |

**Cost.** While a shallow link has a backlog, the loop wakes every 3 to 7 ms. A link with a deep queue still waits for the tick.
