# A minute with a wrong date deleted recordings, posts and attendance

**Found by.** A tester of disks and dates, who set all clocks a year ahead for 70 s.

**Cause.** Three stores deleted by the median of the clocks.

**Fix.** They delete by `SteadyDate`. It follows the median only while that is not ahead of running time, or once a leap has stood for 24 hours. After a start it goes on from the ledger's date, which sees leaps of over two days.

**Rejected.** The date by which removals lapse. It doubts a leap for 90 days of unbroken running, so one long weekend with the cluster off would delay every deletion for months.

**Tests.** `TestTheDateToDeleteByFollowsALeapOnlyOnceThatHasStood`, `TestWhatIsDatedWhileTheClocksAreBehindIsNotDeletedAsTheyReturn`.

**Cost.** After a true leap, deletion is up to a day of running late. A cluster that never runs for a day on end, and is off for days in between, deletes by its running time alone. Clocks that stay wrong for over a day still delete. What is written while they are far behind has that date, and goes a day after they return.
