# The visits of a dead relay

**Problem.** A visit's record lives in the memory of its client's last relay. After a crash, those who resumed were written by their next relay. Those who never did, or had closed their tab in the two minutes before, got no `visit` line and no `visits.ended`.
The records for reports had nearly all of it, but for two facts: the session's whole id, and whether the line had been written already.

| Option | Verdict |
|---|---|
| A neighbour mirrors open records in memory | Lost when both restart, and a second copy of what the streams hold. |
| The session's cell writes it when the lease ends | It knows that nobody resumed, but not the name or the trouble, and it races the living relay's own write. |
| Add the two facts to a batch | That needs a second format, which the earlier release cannot read. Its reports would lack people during an upgrade. |
| **A topic of debts** | Chosen. Earlier relays keep and expire any topic, and it holds no personal data, so an erasure need not touch it. |

**Design.** A process lists a debt when a connection becomes a visit, and strikes it 3 s after it has written the record or handed it on. That is about 25 bytes a visit (calculated). The 3 s let the webhook's stream save the record, so a crash repeats one and never loses it.
One relay, the first replica of the region with the lowest id, asks each debtor for its boot every 30 s. If another boot answers, or nothing, for the time to resume, it folds the meeting's records, writes the visits that no later connection continued, and trims the debts.

**Silence is no proof.** A relay that is out of touch adopts nothing. If a whole region is silent its clients may be watching on, so that waits for an hour. After that the record can come twice under one id, once marked `incomplete`.

**A wrong guess.** That a writer could trim its own paid debts. Each trim rewrites the whole log on every replica, to scrub it. They expire after 30 days with the rest.

**Test.** `TestWhoNeverResumesAfterACrashHasOneRecord` halts each of four relays in turn.
