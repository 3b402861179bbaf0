# A long cut of the webhook reporter and both its deputies repeated events under new ids

**What still happens.** While a new cluster lists a relay that has never started, webhook events wait.

**Overturned in part** by [facts](facts-for-webhooks.md): there are no notes, and an event waits only for a majority. The last section holds today.

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Showed.** All three were cut off from the majority for over 30 s. The next reporter began an empty book, so running meetings started again, and the events that waited were lost.

**Cause.** Three copies need not meet a majority, and nothing tells three relays that are cut off from three that have stopped.

**Fix.** Every relay that voted for the reporter is a deputy, so any later majority has the book. The choice of deputies is gone, and so is the vote that told of a book out of reach.
While nothing changes, the reporter asks eight deputies a second in turn, which refills one that has lost its copy.
Each saves the book before it answers. Otherwise the one relay that two majorities share could forget it in a restart, and so could the whole cluster.

**Not taken.** Handing the old queue over when the cut heals would deliver it out of order, after the repeats. Ids made from the meeting alone would be the same for the next meeting of that name.

**Tests.** `TestALongCutOfEveryHolderRepeatsNoEvent`, `TestNoMinorityTakesWaitingEventsWithIt`, `TestRelaysThatRestartInTurnAreGivenTheOutbox`.
For the disk, `TestEventsOutliveARestartOfEveryRelay`, `TestARelayThatRestartsBetweenTwoCutsHandsTheOutboxOn`, `TestEventsComeThoughNoDiskWorks`.

**Cost.** Each relay holds every meeting's name and sources, and the queue. Each event is sent to every relay before it is posted, and waits for the slowest.
There is a new log, `webhooks/book.log`, with at most about one sync a second.
A reporter of an earlier release still has two deputies.

**A lost disk between two cuts.** If the one relay that two majorities shared had lost its disk, reports went on from an older book.
Its vote now counts only once a reporter has refilled it. While the relays that do not count, or are out of reach, could be a majority, nobody reports.
The relay that is due to report notes what it sees, and gives that to the next reporter with its vote. That one enters what is newer than the book's last event, and is news to it.
`TestARelayThatLosesItsDiskBetweenTwoCutsRepeatsNoEvent` shows it, and so does `waiting_test.go`.

A sibling, found by reading: a vote was only in memory, so after a restart a relay could confirm an event for a reporter that had been outbid. It is now saved before it is given (`TestAVoteOutlivesARestart`).
Refusing reporters that it had not voted for since its start would not do. The one that it had voted for would keep a book with a higher ballot, and without that event.

**Cost of that.** In a cluster of three with one relay down, a second that starts with an empty disk stops all events, until the first is back or has left the file. The notes are lost if their relay restarts meanwhile.
An election waits for two syncs. The log's frames and the votes have new fields, which earlier releases ignore.

**A tester of that fix found** that it stopped events during an upgrade, and could lose them. An upgraded relay has no saved book either, and only an offer with a ballot refilled it, which a reporter of cb3363e never makes.
When that reporter crashed, the rest waited for it, and it ignored their notes when it came back. An offer without a ballot now refills too.
That was not enough for over three relays, since both earlier releases copy to two deputies, nor for an upgrade with a relay down. So a book says whether a majority of its reporter's voters save it, and nobody waits for a newer book than one that does not.
`upgrade_test.go` shows both. The cost is two more fields, which earlier releases ignore. Until most relays are upgraded, a book is only as safe as in cb3363e.
If no relay in reach has a book, the 30 s below still apply. A reporter of an earlier release that returned within them [ignored the notes](bug-an-earlier-reporter-ignores-the-notes.md).

**That tester also found** that meetings of one name merged while events waited. Notes begin empty, so they lack the end of what had gone before their first look, and the book took each later meeting of that name for the same.
Notes now open with the date of that look. Where they name a meeting, the next reporter ends at that date what they never saw of it, unless that is running now (`TestMeetingsOfOneNameStayApartWhileEventsWait`). That costs one more look in such an election.
Starting the notes from the newest book in reach would not do: it may lack the meeting too, and a source that comes with a book is kept for 30 s while a relay is out of reach.
After a wait of under 30 s, that rule holds [as at any change of reporter](bug-a-new-reporter-merges-meetings.md).

**A second tester found** that only an election looked at that. A reporter that was upgraded first stayed in office, so its book never counted as saved. A deputy's upgrade now ends the term: `TestTheBookBecomesDurableWhenTheReporterWasUpgradedFirst`.

## The first book waits for every relay

If no relay in reach had a book, that passed for a first start after 30 s, and events were lost or repeated. Now the first book needs the vote of every relay in the file (`TestAMajorityThatLosesEveryDiskInALongCutRepeatsNoEvent`).
Until then facts wait on their relays' disks, and the log says which way out there is.

**What cannot be known** is whether that wait is needed. Take a set M of relays that is a majority, and the rest R.

- In history A the cluster is new, and R never starts.
- In history B the cluster has run, and a meeting on M has been reported. R keeps the book, and is cut off. Every relay of M restarts with an empty disk, and the meeting's clients come back.

Let M start at the same instant in both, with the same file, clients and random draws. It has empty disks and hears nothing from R in both, and the receiver answers only that it has taken an event. So M acts alike in both for as long as the cut lasts.
If it posts the meeting's start after any time T in A, it does so in B with a cut longer than T. The first start's id or date is on no disk of M, and the events that waited are on R alone. So the receiver gets a second start, or gets events out of order.
No rule therefore both reports in A and is right in B. We wait. `TestTheFirstOfAPairReportsThoughTheSecondNeverComes` is history A, and is expected to fail. An operator who takes R out of the file supplies what M lacks.
