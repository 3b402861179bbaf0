# A damaged piece was left out, or failed every export

A tester of recordings changed one byte of one copy, and the second export had 11.2 s of 13.2, with exit 0. A tester of disks made one sector unreadable, and 29 exports of 29 failed beside a whole copy.

**Cause.** A piece that was set aside looked like a silence, and its copy stayed ready. An I/O error or a wrong format byte set nothing aside. Readers stayed with one holder. Nothing read finished pieces, so both copies could rot unseen.

**Fix.** Any failed read, unless the process is out of files or memory, takes the window out of the [account](the-account-of-a-recording.md) and wakes the repair. Readers go to the copy that lacks least, and past a disk that hangs. Each relay reads its copies through at 2 MiB a second. An export that would lack something is refused.

An I/O error may pass, so a piece that was set aside is taken back if it reads again. A copy whose `recording.json` was damaged was never opened or deleted, so that file now has a twin.

**What the fix broke.** The background check wakes a job, which then slept 30 s anew. So a silent holder's copy was made again after up to 90 s, and the outside check's `kept-and-deleted` lost a recording.
A job now looks every second while a holder is silent: `TestASilentHoldersCopyIsMadeAgainAfterAMinuteWhateverWakesTheOther`.

**Test.** `TestAReaderGetsADamagedPieceFromTheOtherCopy`, `TestRotIsMendedThoughNobodyReads`, `TestWhatBothCopiesHaveLostIsNamed` and `TestACopyOutlivesDamageToItsDescription`.
