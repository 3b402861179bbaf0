# A long cut of the webhook reporter and both its deputies repeated events under new ids

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Showed.** All three were cut off from the majority for over 30 s. The next reporter began an empty book, so running meetings started again, and the events that waited were lost.

**Cause.** Three copies need not meet a majority, and nothing tells three relays that are cut off from three that have stopped.

**Fix.** Every relay that voted for the reporter is a deputy, so any later majority has the book. The choice of deputies is gone, and so is the vote that told of a book out of reach.
While nothing changes, the reporter asks eight deputies a second in turn, which refills one that has lost its copy.
Each saves the book before it answers. Otherwise the one relay that two majorities share could forget it in a restart, and so could the whole cluster.

**Not taken.** Handing the old queue over when the cut heals would deliver it out of order, after the repeats. Ids made from the meeting alone would be the same for the next meeting of that name.

**Tests.** `TestALongCutOfEveryHolderRepeatsNoEvent`, `TestNoMinorityTakesWaitingEventsWithIt`, `TestRelaysThatRestartInTurnAreGivenTheBook`.
For the disk, `TestEventsOutliveARestartOfEveryRelay`, `TestARelayThatRestartsBetweenTwoCutsHandsTheBookOn`, `TestEventsComeThoughNoDiskWorks`.

**Cost.** Each relay holds every meeting's name and sources, and the queue. Each event is sent to every relay before it is posted, and waits for the slowest.
There is a new log, `webhooks/book.log`, with at most about one sync a second.
A reporter of an earlier release still has two deputies.

**Open.** If each relay in reach that had the newest book has lost its disk, reports go on from an older one, or after 30 s from none. `TestARelayThatLosesItsDiskBetweenTwoCutsRepeatsNoEvent` shows it.
That majority sees just what it would if the rest had had no newer book, or had never run. Waiting for them would miss every meeting meanwhile.

**Left to try.** The waiting relay could save what it sees, and hand that to whoever brings the book. No event would then come until the rest are back or have left the file.
