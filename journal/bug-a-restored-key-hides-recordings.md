# A restore from before two key rotations hides the bucket's later recordings

**Open.** A cluster is restored with a key that it has since replaced twice. It does not list what it recorded under the last key, until the operator takes `cluster` out of each `recording.json`. Nothing is deleted. A tester of the operator's tools found this.

**Cause.** A key's lineage in the bucket names the keys before it, and only the next one.

**Why it stays.** To follow the lineage further is easy. But a restored cluster looks just like a second cluster that was cloned from the same backup, which would then play and expire the first one's recordings through any number of rotations.

`TestARestoreFromBeforeTwoRotationsFindsTheLaterRecordings` shows it.
