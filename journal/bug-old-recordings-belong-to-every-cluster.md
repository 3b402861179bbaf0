# In a shared bucket, an earlier release's recordings are every cluster's

**Open.** Clusters with one bucket and one prefix list, play and expire each other's recordings from before [records named their cluster](bug-two-clusters-share-a-bucket.md). The author of that fix listed this.

**Cause.** Neither such a record nor any ledger says who made it. To disown them all would hide every cluster's own, and keep them past `keep_days`.

**What would mend it.** The operator's word on which are whose. A `prefix` for each cluster is that. No other fix was tried.

`TestAClusterListsNothingThatAnothersEarlierReleaseStored` shows it.
