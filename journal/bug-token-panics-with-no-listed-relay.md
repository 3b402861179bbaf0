# `token` and `links` panicked with a file that lists no relay

**Found by.** A tester of the operator's tools, on a cluster of founders.

**Cause.** They asked the file's first relay for the generation.

**Fix.** They ask the listed relays in turn, or else the `--url` of `links`. With neither, the token claims no generation.

**Test.** `TestATokenClaimsNoGenerationIfTheFileListsNoRelay`.
