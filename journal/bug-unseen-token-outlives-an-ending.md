# A token from a fast clock, which no relay has seen, outlives an ending

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Open.** `TestAnEndingVoidsATokenThatNoRelayWasShown` in `internal/signal/server` shows it.

**How it shows.** The issuer's clock is up to 5 s ahead, and it issues a token that long before an ending. If no running relay was shown it by then, it opens a new meeting, with no rulings.

**Why it stays.** It is the same, byte for byte, as one that a right clock issues just after the ending, which must be let in. [The fix for other tokens](bug-ending-misses-a-token-dated-ahead.md) has what was rejected.
