# A restore from before two key rotations does not play the bucket's later recordings

**What still happens.** After a restore from before two key rotations, the bucket's later recordings are `unreached` until you claim them. A second cluster from the same backup and prefix can take the first one's for its own.

**Found by** a tester of the operator's tools. A cluster was restored with a key that it had since replaced twice. It answered that it had no recordings.

**Cause.** A key's lineage in the bucket names the keys before it, and only the next one. The last key's recordings were taken for another cluster's.

**Fix.** If the lineage of a recording's key has one of this cluster's present keys, the recording is listed as `unreached`. Reading it gets 503, with the two ways to claim it. It is neither played nor removed.

**What cannot be known.** Take two histories. In one, a cluster rotates twice, records, and is restored. In the other, a second cluster is made from the same backup, rotates twice and records, while the first stands still. The first cluster's disks, its key and the bucket are alike in both. Only the second cluster differs, which the first cannot reach. The recording must be played and expired in one, and in the other must not.

**Not chosen.** To follow the lineage to its end would let either cluster expire the other's recordings through any number of rotations.

**Cost.** In the second history, the first cluster lists the other's recordings as `unreached`.

**Tests.** "has a later key" in `TestABucketIsTrustedOnlyOnProof`. `TestARestoreFromBeforeTwoRotationsPlaysTheLaterRecordings` is marked as expected to fail.
