# A client's second claim to the floor lost to its first

**Found by.** A tester of [the challenge of every claim](bug-delayed-request-undoes-a-ruling.md).

**Showed** at a round trip of over 200 ms, when a client claimed with its camera and at once with its screen.

**Cause.** The second waited for a ping of its own, and so kept the date at which it was read. The first had been dated later, at its pong.

**Fix.** The cascade is told when each claim was read, and it already kept the order of the claims that its relay had read. The WebSocket server no longer dates claims.

**Siblings.** A claim that waited for its source's first packet lost its date, and could undo the same client's next claim. Now it keeps its date, and gives way.
And a late claim now beats any that its relay had heard of before reading it, however far ahead the other relay's clock is.

**What failed.** We first let any claim follow one of the same participant. A tester showed that a restated old claim then beat the later one of somebody who had joined twice.
Then the server dated a claim anew when the one ahead of it passed. Another tester showed that the second still lost if the round trip grew from 300 to 550 ms between the two pings.

**Tests.** `TestTheSecondOfAClientsClaimsGetsTheFloorHoweverSlowItsPong` on a real relay, which replaces two tests of the dates alone. `floor_order_test.go` in `internal/edge`, and `late_floor_test.go` in the cascade.

**Cost.** A claim whose source sends its first packet over 400 ms later now loses to one that was made in between.
