# Ending a meeting left people in, if their token's date was ahead

**Found by.** The review of the release at cb3363e.

**Showed** with an issuer's clock 4 s ahead, or an `iat` in milliseconds: connections stayed, and the removed got back in.

**Cause.** An ending compares its date with `iat`, and any `iat` was taken.

**Fix.** An `iat` over 5 s ahead is refused. Each relay remembers the newest token that a meeting has shown it. If an ending then misses that token,
the relay issues a second ruling, which voids dates up to it everywhere. Older relays keep and pass on that ruling, and do not obey it.

**Not chosen.** Voiding 5 s beyond every ending is simpler, but refuses the next meeting's first tokens where clocks are right. Moving the ending's own date
could set off a chain of later endings. A token from a fast clock that no relay saw before the ending is [another bug](bug-unseen-token-outlives-an-ending.md).

**Cost.** Tokens with an `iat` in milliseconds stop working.

**Tests.** `TestAnEndingVoidsATokenWhoseDateIsAhead`, `TestAnEndingClosesEveryConnection`, `TestAnEndingVoidsATokenThatOnlyAnotherRelayWasShown`.
