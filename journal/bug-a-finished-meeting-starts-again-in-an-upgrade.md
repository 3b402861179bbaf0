# A finished meeting started again in an upgrade

**Found by.** A tester of the fix for meetings that pass with no majority in reach. It was in no release.

**Showed.** Two of five relays were upgraded, and were cut off for 6 s while a meeting ran on them. It ended later, and all its events came. The other three were then restarted together, and the meeting started again under a new id, in 4 runs of 4.

**Cause.** A reporter of an earlier release never takes or clears what a minority has noted, and keeps its book in the memory of three relays. With those gone, the next reporter took "no book" for "nothing was ever reported", and entered the old notes.

**Fix.** A relay that hears from no reporter already asks the first relay every few seconds. If that is an earlier release with a newer book, the relay now drops those notes, and logs it. The tester's run is clean from both releases.
Never entering such notes into a new book would have lost the meetings that pass before most relays have first started.

**Test.** `TestAMeetingThatAnEarlierReleaseHasReportedDoesNotStartAgainWhenItsBookIsLost`.

**Cost.** A relay with an old copy of the book might have had those notes entered once the reporter was upgraded. It no longer does.

**Limit.** If every copy of the book is lost during the cut, or before that question (some seconds after it), the notes are still entered. That is the documented case in which running meetings start again under new ids.
