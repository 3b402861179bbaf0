# After two views of over 256 KiB, the Go client reconnected for ever

**Found by.** A tester of the clients, in [the fix for a refused view](bug-refused-request-ends-a-client.md).

**Cause.** The second view was sent again behind the next join. A relay that hangs up on a long message first refuses that join, so the client left before the `closed` that would have made it drop the view.

**Fix.** A `bad_request` for a join that has had its answer counts as that hang-up.

**Test.** `TestTwoViewsThatAreTooLongChangeNothing`, on real relays. Scripted relays did not show it, since they refused no join.
