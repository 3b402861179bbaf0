# Records of visits had wrong times

**Found by.** The review of the release at cb3363e.

| Showed | Cause | Fix |
|---|---|---|
| 17 s for a visit of 2 s, and no freeze for an outage of 10 s | A stay ended when the relay gave up on it, or when the next relay claimed it. | The edge says when a client is unheard. A stay that the client did not end is cut back to then. |
| A freeze of 5 s that never was | A paused relay noted one as it woke, though its client was playing elsewhere. | The next relay cuts the earlier part at its own connection. It allows for clocks that differ by more than the claim took. |
| Two records that overlap, after a lone relay's restart | The new process could not tell whether the old one had written its part. | A relay that stops leaves `visits-written.json` with the end of each record, and the rest of the visit begins there. |

**Tests:** `TestAVisitWhoseLineDiesEndsThen`, `TestAnOutageOfAViewersLineIsInItsRecord`, `TestAStayEndsWhenItsClientWasLastHeard`,
`TestAPausedRelayAddsNoFreezeThatItsClientDidNotHave` and `TestTheRecordsOfAVisitThroughARestartDoNotOverlap`.

**Rejected:** keeping the parts on disk for one whole record. They would be lost if the relay never came back.

**Cost:** one small file in the data directory between a stop and the next start. An outage of under 2 s still counts only from when the relay noticed it.
