# A resume that came too late left a second record of its visit

**Found by.** A tester of the operator's tools, with 16 of 16 clients and no fault.

**Seen.** A client attended for 5 s, slept for 150 s, and was refused as `ended`. A second record with the same id said that it had attended for 155 s.

**Cause.** A resume's media comes up before the store's verdict, so the try counted as a stay. Its last relay had written its part, and that was taken for a crash, which keeps `joined`.

**Fix.** A resume that is refused as `ended` writes no record, unless it has claimed an earlier stay.

**What failed.** At first that was any resume which no majority had confirmed. A tester of the fix had viewers watch on in another region until theirs came back with empty disks, and they left no record.
A client that is served beyond its cell's reach keeps its `joined`, as after any crash, since a relay that does not answer may have had it all along.

**Cost.** The moment that such a client watched before the refusal is not recorded.

**Tests.** `TestAResumeOfASessionThatHasExpiredLeavesNoSecondRecord`, `TestOnlyAResumeThatIsRefusedAsEndedCameTooLate`.
