# A rolling restart began a recording's five empty minutes again

**Found by** a tester of the promises. With a restart after 100 s, an empty meeting was recorded for 404 s.

**Cause.** Each recorder counted from its own start.

**Fix.** A recorder that has seen nobody takes over the count of the one that has run longest. If all restart together, it still begins again.

**Test.** `TestAnEmptyMeetingsRecordingStopsAfterARollingRestart`, which now counts from the last leave.
