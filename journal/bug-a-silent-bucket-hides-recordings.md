# A bucket that was down hid the copies on disk, and held back the webhook

A tester of recordings had the bucket answer 503, and every list failed. When it never answered, `recording.ready` did not come in 200 s.

**Cause.** The list returned the bucket's error and dropped the holders' answers. Repair, upload and webhook shared one minute, which the upload used up.

**Fix.** A list waits 3 s for the bucket, gives what it has, and names `the bucket` as unreached. Repairs run apart from uploads. A reply must begin within 15 s, and the webhook is told after a failure.

**Test.** `TestABucketIsTrustedOnlyOnProof`, "is down" and "hangs".
