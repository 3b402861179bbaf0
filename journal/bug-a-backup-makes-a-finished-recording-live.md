# A backup made a finished recording live again

**Found by** a tester of the fixes to recordings. All disks were restored from the middle of a recording, which had since been stopped and put into the bucket.
It was `live` again, and readers got only what the backup had. Hosts were told that they were being recorded, but the bucket would have kept nothing after the first stop.

**Cause.** The restored ledger lacked the stop. Only the bucket knew of it, and nobody asked that about a live recording.

**Fix.** The first holder of a live recording reads the bucket's record as it begins, and every 30 s. If that has a host's stop of this very start, it repeats the stop, on condition of the start's version. The next press of Record makes a new recording.

A tester of the operator's tools found the same for a recording that had stopped because its meeting was empty. That is now given up again, unless people are there: "stays abandoned" in the test below.

To start it again under a new version would have kept what followed. But a relay beyond a cut sees the same, and would so have undone a host's stop at the heal.

**Cost.** One read of the bucket every 30 s for each live recording.

**Test.** `outlives_a_backup` of `TestABucketIsTrustedOnlyOnProof`.
