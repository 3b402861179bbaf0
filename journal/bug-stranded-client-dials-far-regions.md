# A stranded relay's clients dialled regions that they would turn down

**Found by.** The review of the release at cb3363e.

**Seen.** After a partition, pictures came back after 3.04 s in the simulator. The clients had been told to move, and never did.

**Cause.** While a stranded home reaches other regions, a client takes only a neighbour of it. But it dialled its whole list in order.
For a client that had come from another region, those neighbours were last.

**Fix.** The Go client dials only the home's region while that rule holds. The browser library dials that region first.

**What failed.** Dialling a near relay again every 150 ms mended one of two scenarios. "Near" is the client's own region, which need not be its home's.

**Tests.** `TestAStrandedClientDialsNoRegionThatItWouldTurnDown`, and `stranded-client-dials-far-regions-first-*` in `TestRegressions`.
