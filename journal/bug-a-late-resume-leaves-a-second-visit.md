# A resume that came too late left a second record of its visit

**Found by.** A tester of the operator's tools, with 16 of 16 clients and no fault.

**Seen.** A client attended for 5 s, slept for 150 s, and was refused as `ended`. A second record with the same id said that it had attended for 155 s.

**Cause.** A resume's media comes up before the store's verdict, so the try counted as a stay. Its last relay had written its part, and that was taken for a crash, which keeps `joined`.

**Fix.** A resume that ends as `ended`, and that no majority had confirmed, writes no record unless it has claimed an earlier stay.

**Cost.** What such a client watched before the verdict is not recorded.

**Tests.** `TestAResumeOfASessionThatHasExpiredLeavesNoSecondRecord`, `TestOnlyAResumeThatNoMajorityConfirmedCameTooLate`.
