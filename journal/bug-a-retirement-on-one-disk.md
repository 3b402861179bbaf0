# A retirement was on one disk only

**Found by.** A tester's recorded run of `hop-disks`, once.

**Showed.** View 10 was acknowledged beyond a cut, on a relay whose disk was then rolled back. 8 s after the heal, the token before the latest found view 9.

**Cause.** We reproduced that on virtual time, and did not trace the run itself. A relay that saves a session away from its cell sets the old record's retired bit, which is all that stops earlier tokens after the heal.
Bits are gathered before they are passed on, and acknowledgements did not wait for that. So the new view was on a majority, and the bit on one disk.

**Fix.** The copy acknowledges nothing until most of its cell have saved the bit. Leaves of relays had a message for that already, so earlier releases answer it.

**What failed.** At first the client's new token waited too. Seed 237 of `churn_test.go` then lost a session whose connection ended in between, with its old key retired. The token now goes out with the bit.

**Cost.** One more round trip and sync within the new cell, once for each session that moves in an outage.

**Test.** `TestARetirementOutlastsTheDiskOfItsRelay`. It passed without the fix until other sessions kept the relay's news waiting.

**Since then** [no session is saved away from its cell](bug-an-earlier-token-beyond-a-cut.md), so this wait and its test are deleted.
