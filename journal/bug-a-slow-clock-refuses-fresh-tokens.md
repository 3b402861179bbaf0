# A relay whose clock was behind refused every fresh token

**Found by.** A tester of the operator's tools.

**Showed.** One of three relays was 50 s or an hour behind. It refused each new token as `bad_token`, while `/readyz` was 200.

**Cause.** A token that is dated ahead is refused, since no ending could void it. That went by the relay's own clock, though endings go by the cluster's.

**Fix.** A token that is too early by the relay's clock is judged by the median of all, or by the later half if they are split, as in a pair.

**Tests.** `TestARelayWhoseClockIsBehindTakesTokensByTheClustersDate`, `TestTheSlowRelayOfAPairKnowsTheLaterDate`.

**Not taken.** Judging every token by the median, or making such a relay unready. If most clocks leapt ahead, the one right relay would then admit nobody either.

**Cost.** Such a token's signature is checked twice.
