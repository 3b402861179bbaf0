# After a crash in a rewrite, a sound log passed for a copy

**Found by.** A review of the fix for [backups that are copied in place](bug-a-backup-copied-in-place-is-trusted.md).

**Cause.** The crash left a draft with its mark. The next start wrote a shorter snapshot to that file, and truncating a file keeps its attributes. So the start after that discarded the log.

**Fix.** Only an append sets a mark. A snapshot needs none, since it is a new file, whose identity no earlier backup has.

**Test.** `TestADraftThatACrashLeftMakesNoLogPassForACopy`. **Cost.** None known.
