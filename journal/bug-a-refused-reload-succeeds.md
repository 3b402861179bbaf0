# `systemctl reload` succeeded for a file that the relay refused

**Found by** a review of the design. A lower epoch or a new signing key passes `check`, so only the relay's log and a later `status` told of it.

**Cause.** The unit sent SIGHUP, which has no reply.

**Fix.** The unit runs `trunkline reload`. That sends the signal, and waits for the outcome, which the relay leaves in `last-reload` in its data directory.
A request to the API would need the key and the URL from the very file that may be wrong.

**Cost.** A relay that still runs an earlier release reloads, but gives no outcome, so the command fails after 30 s and says so.

**Test.** `TestAReloadFailsOnlyIfTheRelayRefusesTheFile`.
