# A client's second claim to the floor lost to its first

**Found by.** A tester of [the challenge of every claim](bug-delayed-request-undoes-a-ruling.md).

**Showed** at a round trip of over 200 ms, when a client claimed with its camera and at once with its screen.

**Cause.** The second waited for a ping of its own, and so kept the date at which it was read. The first had been dated later, at its pong.

**Fix.** When a claim counts as made now, those behind it on its connection count as read now.

**What failed.** We first let any claim follow one of the same participant. A tester showed that a restated old claim then beat the later one of somebody who had joined twice.

**Tests.** `TestAClaimIsNotDatedBeforeTheOneAheadOfIt`, and `TestAnOldClaimLosesToALaterOneOfTheSamePerson`.

**Open.** A tester of this fix found that the second still loses if the round trip grows from 300 to 550 ms between the two pings: both then get one date, and the first keeps the floor.
`TestAClaimIsDatedAfterTheOneAheadOfItThoughItsPongIsSlow` shows the date. A fix would tell the cascade which claims share a connection. Neither of our clients makes such claims.
