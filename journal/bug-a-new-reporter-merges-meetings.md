# A new webhook reporter can take two meetings of one name for one

**Open.**

**Found by.** The fix for [meetings that merged while events waited](bug-long-cut-of-the-books-holders.md), by reading.

**Shows.** A meeting ends within a few seconds of the reporter's failure. Its `source.ended` and `meeting.ended` come up to 30 s late, though its own relay is in reach.
If another of that name begins meanwhile, the receiver gets no end and no start between them. Each source still has its two events. The same holds after a wait for the book of under 30 s.

**Cause.** The book does not say where a meeting was. So the next reporter must assume that it is on a relay that is out of reach, as the last reporter is.

| Tried | Result |
|---|---|
| Assume nothing of what came with the book. | That mends the plain case. But a running meeting on a relay that is out of reach is ended, and then starts again. |
| Copy each meeting's relays with the book. | That mends the plain case, and not the one with a wait. A sender that moved while nobody reported got a false end and a new start, which is worse than a late end. Each copy of 5,000 meetings was 210 kB, where it is under 1 kB. |

**Left to try.** Copy only the places that have changed, and trust them only for a few seconds after the last reporter's copy. That needs an order of its own across reporters, and a sync on every relay at each change.

**Tests.** `TestMeetingsOfOneNameStayApartAtAChangeOfReporter`, which is expected to fail. `TestASenderThatMovesWhileNobodyReportsMakesNoEvent` passes, and failed with both tries.
