# Deflated offers of 466 bytes froze a relay

**Found by.** The review of the release at cb3363e.

**Cause.** A client was charged for bytes on the wire, and these inflated to 250 kB. The reader also walked one `a=fmtp` line once for each format.

**Fix.** Offers are charged at full size to the participant, so a new connection or WHIP brings no new allowance. The reader's work is linear:
the worst of ten kinds of 250 kB offer took 27 ms. Requests that have a signature checked, or that every client hears of, get a fifth of the message rate.

**Cost.** Both limits refuse with `rate_limited`, after a burst of 1 MiB of offers or 100 requests.

**Tests.** `TestDeflatedOffersWithinTheLimitsStopNobodyElse`, `TestOffersAreChargedToTheirParticipantAtTheirFullSize`, `TestRequestsThatCostMuchHaveALowerRate`.
