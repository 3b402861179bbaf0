# After a rolling restart, an empty meeting's recording did not stop

A tester of recordings restarted the relays after everybody had left. It was still live 330 s later.

**Cause.** Each new recorder began with the 12 hours of a meeting to which nobody has come yet.

**Fix.** A copy that has anything to play shows that somebody came.

**Test.** `TestAnEmptyMeetingsRecordingStopsAfterARollingRestart`.
