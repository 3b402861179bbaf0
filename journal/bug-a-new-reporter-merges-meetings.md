# A new webhook reporter could take two meetings of one name for one

**Mended** by [facts](facts-for-webhooks.md), and by the dates in the last section.

**Found by.** The fix for [meetings that merged while events waited](bug-long-cut-of-the-books-holders.md), by reading.

**Shows.** A meeting ends within a few seconds of the reporter's failure. Its `source.ended` and `meeting.ended` come up to 30 s late, though its own relay is in reach.
If another of that name begins meanwhile, the receiver gets no end and no start between them. Each source still has its two events. The same holds after a wait for the book of under 30 s.

**Cause.** The book does not say where a meeting was. So the next reporter must assume that it is on a relay that is out of reach, as the last reporter is.

| Tried | Result |
|---|---|
| Assume nothing of what came with the book. | That mends the plain case. But a running meeting on a relay that is out of reach is ended, and then starts again. |
| Copy each meeting's relays with the book. | That mends the plain case, and not the one with a wait. A sender that moved while nobody reported got a false end and a new start, which is worse than a late end. Each copy of 5,000 meetings was 210 kB, where it is under 1 kB. |

**Fix.** The book has each stay with its relay, and the facts that end it wait in that relay's stream for whoever reports next.

**Tests.** `TestMeetingsOfOneNameStayApartAtAChangeOfReporter`. `TestASenderThatMovesWhileNobodyReportsMakesNoEvent` failed with both tries above.

## What cannot be known

A meeting's only clients are on relay X, which is cut off at time 0. At 11 s a sender joins a meeting of that name among the rest.

- In history A the clients on X have left at 1 s. The receiver should get an end, a start, and the sender's start.
- In history B they stay. It should get only the sender's start.

The rest hear nothing from X in either, so they act alike until the cut heals. If they post the end, B has a false one, and a failover is promised to make no event. If they post the sender's start with no end, A's two meetings are one, since no event is taken back.
If they post nothing until they hear X, a dead relay holds up that name's events for good. Any bound on that wait leaves the same choice at the bound.
So only a cut that outlasts the wait cannot be known. [The reporter waits 30 s](waiting-for-every-relay.md), which mends every shorter one.

After that we now take A, and [say that the end is presumed](bug-an-end-by-silence-is-stated-as-a-fact.md). What was on X counts for 5 s after X was last heard, unless its source has resumed elsewhere. So a failover still makes no event.
The tests are `TestMeetingsOfOneNameStayApartThoughTheFirstEndedBeyondALongCut` and `TestAFailoverFromARelayThatNeverComesBackMakesNoEvent`.

## A change of reporter during the cut

**Showed.** A reporter that took office during the cut did not know when X was last heard, and counted from its own start. A meeting that had begun before that was taken for the earlier one.

**Fix.** The book has the date at which each missing relay was last in reach. Every relay also remembers that, and states it with its vote, which covers a time with no reporter. The latest date counts.
Only if no reporter had noted it, and all voters have restarted, does the new reporter count from its own start. Counting from X's last fact instead would end every meeting whose viewers had failed over.

**Tests.** All five cases of `TestMeetingsOfOneNameStayApartThoughTheReporterChangesInALongCut` failed before. `TestAFailoverMakesNoEventThoughTheReporterChangesInALongCut` is their control.

**Cost.** One more change of the book when a relay goes missing or returns. Earlier releases skip both new fields.
