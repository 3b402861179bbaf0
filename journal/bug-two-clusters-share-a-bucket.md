# One cluster listed and deleted another's recordings

A tester of recordings read this from the code. A tester of the operator's tools then showed it: a second cluster with the same bucket and a short `keep_days` deleted the first one's recording at its first sweep.

**Cause.** Nothing in the bucket said whose a recording was.

**Fix.** The record has a digest of its cluster's key. A recording is another's if the digest is of no key of this cluster, and the ledger has no note of it. The note outlasts a change of key. The digest outlasts the loss of every disk, so a rebuilt cluster still finds its recordings.

**What the fix broke.** A tester of the fix rotated the key and later replaced a lone relay's disk. With neither note nor key, its recordings were another's.
Relays now write the digests of their past keys into the bucket, under that of the present one. "outlives keys and disks" shows it.

**Limit.** What an earlier release stored has no digest, and is still everybody's. So are the recordings of clusters with one key.

**Test.** `TestABucketIsTrustedOnlyOnProof`, "is shared".
