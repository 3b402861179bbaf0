# Once the relay of `--url` had died, no encoder could get on air

**Found by** a tester of the connectors. The running feed failed over, but the next could not join.

**Cause.** Each feed's client began from `--url` alone.

**Fix.** The Go client has `Relays`, as the browser's does, and each session hands them to the next.

**Test.** `TestAFeedFindsAnotherRelayAndLearnsOfItsRemovalWhileSilent`.
