# A half-made copy was served as ready

A tester of recordings had both holders leave. The list said `ready` with 24 s of 37, and the export exited 0.

**Cause.** A leaving relay counts as unfit. An unfit source got 3 s, its error was ignored, and the new copy then called itself ready.

**Fix.** The [account](the-account-of-a-recording.md) decides. The 3 s are gone: a holder whose disk hangs says so itself.

**Test.** `TestAHalfMadeCopyIsNeitherReadyNorCounted`.
