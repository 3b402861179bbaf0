# Copies were dropped on the word of old replies from the bucket

A tester of recordings removed uploaded pieces during a meeting. A reviewer of the design had a maintenance page answer 200 for 8 s. Both times the recording was `ready`, no relay had a piece, and the export failed.

**Cause.** The upload remembered what it had sent, perhaps hours before, and minio-go takes any 200 for a stored object.

**Fix.** The folder is listed before the record is written and again before a drop, and names and sizes are compared. A put needs an ETag, and no HTML page is taken for a reply. A piece that the bucket loses later is told as `missing`, and the rest still plays.

The listing also settles a put whose reply was lost, after which `recording.ready` had said `in_bucket: false`.

**Cost.** Two listings for each holder, and one when a relay begins to read a recording.

**Test.** `TestABucketIsTrustedOnlyOnProof`, "loses pieces", "shows a page" and "loses a reply".
