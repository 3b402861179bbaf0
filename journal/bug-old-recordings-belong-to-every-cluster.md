# In a shared bucket, an earlier release's recordings can be any cluster's

**Fixed.** Clusters with one bucket, one prefix and a region of one name list and play each other's recordings from before [records named their cluster](bug-two-clusters-share-a-bucket.md). The author of that fix listed this, when they also expired them.

**Mended.** Each cluster now leaves its `keep_days` and its regions in the bucket. A recording with no mark is deleted only once it has had its time in all of them, and is not shown if its region is only another's.
"spares the unmarked" and "goes by regions" in `TestABucketIsTrustedOnlyOnProof` show it. A cluster that runs an earlier release leaves no such file, and heeds none.

**Cost.** The file of a cluster that is gone keeps such recordings until the operator deletes it. The log says so.

**Why the rest cannot be known.** Such a record has only a meeting's name, a region's and dates, and that release kept no lasting note of it. Bucket and disks are the same whichever cluster made it.
So where another cluster's file names its region too, both list it as `unreached` and neither plays or deletes it, until the operator puts a mark into the record. The refusal names the mark.

"plays none of the unmarked" and "expires the unmarked" show it.
