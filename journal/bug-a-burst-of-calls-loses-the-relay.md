# A burst of calls left a client with no relay

A tester of limits muted 1,000 people at once with the Go client. Most calls got no answer, and the client had no picture until their contexts ended.

**Cause.** Every request went out at once. The driver took 256 unsent messages for a stalled relay and hung up, and the next connection repeated them all. The JavaScript library had no bound either, and a relay hangs up on twice its burst.

**Fix.** Both clients keep 64 requests of any kind in flight. A window alone would still run into the relay's hang-up, since refusals come fast. So at a `rate_limited` the client refuses the waiting ones of that type, as the relay would have. At first it refused all, and a tester of the fix lost 23 mutes to one refused search. Three large bursts in a row, or one of several types, can still end the connection, which resumes at once.

**Cost.** A 65th request waits for a reply.

**Tests.** `TestEachOfABurstOfCallsIsAnsweredOnOneConnection` and `web/test/limits.test.js`.
