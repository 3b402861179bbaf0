# A relay that came back with an old webhook book replaced the live one

**Found by.** A tester of [the fix that saves the book](bug-long-cut-of-the-books-holders.md), which brought it. No release has it.

**Showed.** Two of three relays lost their disks, and began a new book. When the third came back, the events that waited were lost, and a running meeting started again.

**Cause.** The book with the highest ballot wins, and a new book counted its ballots from zero.

**Fix.** A relay that knows of no ballot begins to count at the date, in seconds. The count has 32 bits for that, where it had 24. Ballots are still compared as plain numbers, also by earlier releases.

**Test.** `TestAnOldBookThatComesBackReplacesNoLaterOne`.

**Cost.** The order of two unrelated books rests on the clocks that began them. Each election by an earlier release counts as 256 s.
