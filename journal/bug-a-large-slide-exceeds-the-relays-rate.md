# A slide of 1.9 MB from the Go client reached nobody

A tester of the promises wrote one keyframe on a screen, on a fast line. The manual promises up to 2 MB.

**Cause.** Until a line shows a limit, the client sent each packet at once. A relay drops what is 1.25 MB ahead of 20 Mbps.

**Fix.** The client stays within that rate, and half of that burst. Both sides read one constant.

**Cost.** What a frame has beyond 625 kB leaves at 20 Mbps.

**Test.** `TestAStillScreenOfNearlyTwoMegabytesStaysWithinTheRelaysRate`.
