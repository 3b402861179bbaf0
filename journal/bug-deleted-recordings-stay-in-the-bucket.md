# Deleted and expired recordings stayed in the bucket

A reviewer of the design found three ways. One folder that could not be deleted kept all later ones beyond `keep_days`. A bucket with versions kept every piece. And in 2 runs of 14, a piece was left after a deletion.

**Cause.** The sweep stopped at its first error. A deletion named no version. The third was not traced in those runs, but a put that the store carries out after it was given up has that effect.

**Fix.** Each folder is swept by itself. Every version is listed and deleted, and a key that may not list them gets an error if the store leaves markers. A holder deletes again after 1, 6, 27 and 112 s.

**Test.** `TestABucketIsTrustedOnlyOnProof`, "refuses a deletion", "keeps versions" and "stores late".
