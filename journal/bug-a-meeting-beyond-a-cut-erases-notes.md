# One meeting beyond a cut erased what the majority had noted while it awaited the book

**Found by.** A tester of the fix for meetings that pass with no majority in reach. It was in no release.

**Showed.** The trunk was cut, and a relay of the larger region lost its disk, so that region only took notes. Three meetings passed there, and then one began in the smaller region. After the heal the three had no event, in 4 runs of 4.

**Cause.** The new reporter entered the minority's events first, which moved the book's date. It then skipped every note from before that date.

**Fix.** The notes are entered first. Their events then count as reported, so a sender who crossed the cut is told once. The tester's run now reports all four meetings.

**Tests.** `TestAMeetingBeyondACutErasesNoneThatPassedWhileTheBookWasAwaited` fails without the fix. `TestASenderThatCrossesACutWhileTheBookIsAwaitedIsReportedOnce` guards against repeats.

**Cost.** If the notes end a meeting, what a minority saw under that name is not entered, even if it came earlier. Both releases lose that too, and it is part of [an open bug](bug-meetings-beyond-a-cut-go-unreported.md).
