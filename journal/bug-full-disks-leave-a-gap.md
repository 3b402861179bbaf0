# Full disks left a gap in a recording, which a restart then hid

**Found by** a tester of the promises. Both recorders' disks filled at the same piece, as like disks do. A third relay took over, but 3 to 4 s were only in the others' memory.
After a rolling restart they were gone, and the recording was `ready`. With every disk full, it lacked 25 s and was `ready`.

**Causes.** A disk became unfit only when it refused a piece, seconds before a successor could begin. And the reserve refused `recording.json` too, so after the restarts the gap looked like [a power cut](the-account-of-a-recording.md#gaps-that-are-no-loss).

**Fix.** A disk is unfit 32 MB before its reserve, and takes that much more. The reserve holds back only samples.
A recorder whose disk fails or hangs notes the first unsaved window [in the ledger](bug-a-gap-is-taken-for-a-power-cut.md), so that gap is never closed.

**Limit.** If something else takes nearly all of both recorders' reserves at once, the seconds until a successor begins can still be lost. They are named as `missing`.

**Cost.** One lasting ruling for each such failure.

**Tests.** `TestADiskThatFillsIsUnfitWellBeforeItRefusesPieces` and `TestWhatNoDiskCouldSaveIsNotTakenForAPowerCut`.
