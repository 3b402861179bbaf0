# A recording that could not be reached was called gone, or left out

Testers of recordings and of the operator's tools, and a reviewer of the design, found three ways. While a bucket was being added, relays without it answered 404. A proxy's 404 did the same. With both holders down, the list left the newest out, and `recording export` took an older one.

**Cause.** Silence was taken for absence. Holders dropped their copies into a bucket that others did not read, minio-go makes up `NoSuchKey` for any 404, and nothing but the copies said that a recording existed.

**Fix.** The ledger [notes each recording](the-account-of-a-recording.md). `unreached` goes by who answered. Relays tell each other their bucket, and drop nothing while they differ. A 404 needs S3's own body. A reader asks every relay if the holders name one that it has not asked, or lack something.

**A wrong guess.** The first fix compared the buckets that a relay had heard of. A holder that had just restarted had heard of none, and dropped its copy in some runs. It now waits for its greetings.

**Test.** `TestARecordingWithNoCopyInReachIsListed`, and `TestABucketIsTrustedOnlyOnProof`, "is added" and "shows a page".
