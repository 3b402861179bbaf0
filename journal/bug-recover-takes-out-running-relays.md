# `recover` took out relays that were running

**Found by** a tester of the operator's tools, as a lead. If the file's first relay was cut off, the command made it the whole cluster. Just after a start, it took out a region whose trunk was not yet up.
Either way some relays then served without the others' rulings.

**Cause.** It went by the first relay that answered, and took that relay's lack of a link for the others' death.

**Fix.** The command asks the relays that this one misses. If any answers, it gives the links 3 s, and then goes by the relay that reaches the most. With `--url` it waits likewise, but keeps to that relay.

**Tests.** `TestRecoverGoesByTheRelayThatReachesTheMost` and `TestRecoverTakesOutNoRelayThatHasJustStarted`.
