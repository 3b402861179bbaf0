# Webhook events were lost when the reporter's region restarted, though a deputy had them

**Found by.** A tester of the operator's tools.

**Showed.** Three of four relays restarted while the fourth, a deputy, was paused for 3 s. A running meeting started again under a new id in 9 of 9 runs, and waiting events were lost in 5.

**Cause.** Votes are only in memory, so that majority took office with an empty book. [The fix for a pair](bug-pair-forgets-its-webhooks.md) had been held to pairs.

**Fix.** Any reporter that has no book, and is given none, waits for the relays that have not voted.

**Test.** `TestAMajorityThatRestartsWaitsForADeputysBook`. `TestAReporterThatMostRelaysDoNotAnswerReportsNothing` now gives its reporter an earlier term, since it would wait for a book.

**Cost.** After a start with a relay missing, nothing is reported for 30 s.
