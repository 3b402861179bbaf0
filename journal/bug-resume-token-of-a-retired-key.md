# After a quick key rotation, a crash ended clients that had renewed

**Found by.** The review of the release at cb3363e.

**Cause.** Resume tokens were replaced every 20 s, so they kept the old key for that long after it stopped signing.

**Fix.** A reload that changes the signing key sends each client a new one. It keeps its date, so it extends nobody's stay. The cost is one message for each client.

**Test.** `TestAClientThatHasRenewedItsTokenFailsOverJustAfterARotation`.
