# A burst of calls left a client with no relay

A tester of limits muted 1,000 people at once with the Go client. Most calls got no answer, and the client had no picture until their contexts ended.

**Cause.** Every request went out at once. The driver took 256 unsent messages for a stalled relay and hung up, and the next connection repeated them all. The JavaScript library had no bound either, and a relay hangs up on twice its burst.

**Fix.** Both clients keep 64 requests of any kind in flight. A window alone would still run into the relay's hang-up, since refusals come fast. So the relay marks the refusal `spent` when the limit is the connection's. The client then refuses all that wait, as the relay would have, and narrows its window to one. Each other reply widens it by one, so a later burst draws hardly more refusals than it had answers.

**What failed.** The clients first guessed which limit a `rate_limited` meant. Taking each for the connection's lost a tester 23 mutes to one refused search. Taking each for its own type's let a burst of three types, or three bursts in a row, end the connection.

**Cost.** A 65th request waits for a reply. A refusal has one more field. An older relay lacks it, and still hangs up on such a burst.

**Tests.** `TestEachOfABurstOfCallsIsAnsweredOnOneConnection`, `TestMixedBurstsInARowCostNoConnection` and `web/test/limits.test.js`.
