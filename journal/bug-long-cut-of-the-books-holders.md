# A long cut of the webhook reporter and both its deputies repeated events under new ids

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Showed.** All three were cut off from the majority for over 30 s. The next reporter began an empty book, so running meetings started again, and the events that waited were lost.

**Cause.** Three copies need not meet a majority, and nothing tells three relays that are cut off from three that have stopped.

**Fix.** Every relay that voted for the reporter is a deputy, so any later majority has the book. The choice of deputies is gone, and so is the vote that told of a book out of reach.
While nothing changes, the reporter asks eight deputies a second in turn, which refills one that has restarted.

**Not taken.** Handing the old queue over when the cut heals would deliver it out of order, after the repeats. Ids made from the meeting alone would be the same for the next meeting of that name.

**Tests.** `TestALongCutOfEveryHolderRepeatsNoEvent`, `TestNoMinorityTakesWaitingEventsWithIt`, `TestRelaysThatRestartInTurnAreGivenTheBook`.

**Cost.** Each relay holds every meeting's name and sources, and the queue. Each event is sent to every relay before it is posted, and waits for the slowest.
A reporter of an earlier release still has two deputies.
