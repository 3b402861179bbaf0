# `token` and `links` panicked with a file that lists no relay

**Found by.** A tester of the operator's tools, on a cluster of founders.

**Cause.** They asked the file's first relay for the generation.

**Fix.** They ask the listed relays, or else the `--url` of `links`, and take the highest answer: a tester of the fixes showed that the first may hang or be cut off. With neither, the token claims no generation.

**Tests.** `TestATokenStatesTheHighestGenerationOfBothSidesOfACut`, `TestATokenClaimsNoGenerationIfTheFileListsNoRelay`.
