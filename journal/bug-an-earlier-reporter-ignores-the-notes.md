# In an upgrade, meetings that passed while the book was awaited were never reported

**Found by.** The fix for [the wait in an upgrade](bug-long-cut-of-the-books-holders.md), by reading. Real relays then showed it in 8 of 8 runs, from both releases.

**Showed.** The reporter ran an earlier release, and was cut off or killed. The rest had been upgraded, and had no book. It returned within their wait of 30 s. Of 50 short meetings around that time, 24 to 31 got no event.

**Cause.** The relay that waits gives its notes to the next reporter with its vote. An earlier release does not read them, and its first copy of the book deleted them.

**Fix.** In the first 30 s of a wait, the relay with the notes goes on standing until it hears a reporter that reads them. So it takes office once, and enters them itself. Both releases take a newer book.

**A hole in that.** One of 27 busy runs still lost the notes, with babbbbc. We did not catch it again with logs. Elections took 15 to 75 ms, and two relays that stand once a second can meet in every round, which a test confirmed to lose them.
A relay with such notes that an earlier release outbids now stands again at once.

**Tests.** `TestAMeetingThatPassesWhileAnEarlierReleasesBookIsAwaitedIsReported` and `TestNotesAreEnteredThoughAnEarlierReleaseStandsAtTheSameInstant`.

**Cost.** Up to one more change of reporter at the end of a short wait, also where all relays are upgraded.
