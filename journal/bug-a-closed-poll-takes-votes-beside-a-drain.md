# A closed poll took votes during a rolling restart

**Found by** a tester of the promises. A relay with no fault took votes up to 2.4 s after the closing was acknowledged, and a chat line after new rules.

**Cause.** By reading, a region gets no records while its first replica changes. The ack gave up on its relays after 0.7 s, though they were in reach, and so saw no cut.

**Fix.** A closing and new rules wait for every relay that stays in reach. If the request's time runs out, it gets `no_quorum` with `applied`.

**Cost.** One lagging relay delays the host's reply, or leaves it unconfirmed. The decision acts at once, as before.

**Test.** `TestAHostsDecisionIsNotAcknowledgedWhileARelayInReachLacksIt`.
