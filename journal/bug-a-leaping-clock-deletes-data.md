# A minute with a wrong date deleted recordings, posts and attendance

**Found by.** A tester of disks and dates, who set all clocks a year ahead for 70 s.

**Cause.** Three stores deleted by the median of the clocks.

**Fix.** They delete by `SteadyDate`. It follows the median only while that is not ahead of running time, or once a leap has stood for 24 hours. After a start it goes on from the ledger's date, which sees leaps of over two days.

**Rejected.** The date by which removals lapse. It doubts a leap for 90 days of unbroken running, so one long weekend with the cluster off would delay every deletion for months.

**What failed.** Only one process's running time counted. A tester of the operator's tools showed that a cluster which is off at night deleted nothing after its first weekend. The disk now has the leap, and a later start believes it once the clocks have gone on for a day (`TestALeapStandsThoughNoRelayRunsForADayOnEnd`). Relays pass that date on, or each new one would wait a day again. That test also showed that a rewrite of the log was skipped if another was on its way, which could leave a deleted access list on disk.

**Tests.** `TestTheDateToDeleteByFollowsALeapOnlyOnceThatHasStood`, `TestWhatIsDatedWhileTheClocksAreBehindIsNotDeletedAsTheyReturn`.

**Cost.** After a true leap, deletion is up to a day late. A cluster that runs only for some hours each week deletes as of its run before. Clocks that stay wrong for over a day still delete. What is written while they are far behind has that date, and goes a day after they return.
