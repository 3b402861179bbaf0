# When every relay was stranded, clients took the farthest

**Found by.** The review of the release at cb3363e.

**Seen.** A hub paused, and all other relays said `stranded`. Pictures came back after 3.1 s in the simulator.

**Cause.** The Go client took a last resort on the hello that ended its round. That is the slowest, here 300 ms away, while its own region's relay was as good.
The browser library waited 3 s for the paused relay's hello before it took any.

**Fix.** The Go client goes back to a near relay that has said `stranded`. Nor does it take a far one whose dial is left over from the round before. The browser ends the round within 600 ms of its last dial, once it has met one.

**Tests.** `TestTheNearestOfStrandedRelaysIsTheLastResort`, `every-relay-left-is-stranded-7102114` in `TestRegressions`, and `web/test/session.test.js`.

**Cost.** One more dial of a near relay.
