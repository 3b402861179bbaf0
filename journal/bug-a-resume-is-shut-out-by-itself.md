# At a limit, a resume was shut out by its own connection

A tester of limits changed a viewer's address on a full relay, and had no picture for 15 s. A tester of the clients unmuted a browser on full relays. It was never heard again, though `publish` said `confirmed`: an unmute needs a new connection.

**Cause.** Admission counted the connection that the resume would end, for `max_attendees` and for `max_connections_per_subject`. Both clients also passed over every `hello` that said `full`.

**Fix.** A resume needs no room if its session has exactly one connection there. Clients join the relay that last answered them in spite of `full`. Trying every full relay would add a join's round trip to each in a failover.
The library does not confirm a publication on a connection that it is leaving.
In the first try it took the `full` of its new home's `hello` for a request to move, and resumed for ever. The finder's check passed that, on four packets in 20 s.
A tester of the fix then lost the place to a latecomer, since the library closed its old connection before it had made its offer. On a full relay it now keeps that open until the join is over.

**Cost.** A relay is over its limit until the old connection is fenced.

**Tests.** `TestAResumeTakesThePlaceOfItsOwnConnection`, `TestAClientResumesOnTheFullRelayThatHasItsPlace`, `web/test/limits.test.js` and `web/test/session.test.js`.
