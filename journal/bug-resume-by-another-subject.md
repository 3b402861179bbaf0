# A resume token worked with another subject's entry token

**Found by.** The review of the release at cb3363e.

**Cause.** Only the token's seal said whose it was, and that was checked only beside an expired entry token.

**Fix.** The store's part of the token has a hash of its holder. Checking the seal would not do, since it can be cut off. Older relays ignore the hash,
and their tokens, which lack it, are taken and replaced. A token is 11 characters longer.

**Test.** `TestAResumeTokenServesOnlyItsOwnSubject`.
