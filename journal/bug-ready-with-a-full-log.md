# A relay with a full log said that it was ready

**Found by.** A tester of the operator's tools, in [the fix for a blocked log](bug-blocked-log-stops-the-relay.md).

**Showed:** after 83,000 visits behind an unread pipe, every join was refused, while `/readyz`, `status`, the metric and the hello said that all was well.

**Cause:** only the admission of a join asked the log.

**Fix:** such a relay is not ready, warns in its hello, and is not advised by its neighbours.

**Test:** `TestARelayWithAFullLogBeginsNoVisit`.
