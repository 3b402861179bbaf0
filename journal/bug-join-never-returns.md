# Go's Join never returned if its relay was stranded meanwhile

**Found by.** The review of the release at cb3363e.

**Seen.** With two of three relays just stopped, `Join` began one session after another. Each was refused as `no_quorum`.

**Cause.** A client that is told to move does not wait for its join's reply, and so counted as having been in. Such a client never gives up.

**Fix.** That holds only while it has this home. If it loses it before any relay has admitted it, it is a first join again, which ends when every relay has failed or refused.

**Tests.** `TestAFirstJoinThatIsToldToMoveReturns`, and `TestAFirstJoinEndsIfItsStrandedRelayDiesWithoutAReply`.
