# After `recover`, rulings that only the absent had do not hold

**Open.** The manual had this as a caveat. A region is cut off, removes somebody, and is then lost. After `trunkline recover` that person gets in elsewhere, until a relay of the region returns with its disk.
The reverse holds too. If those that were taken out were all the members, and start while the rest are down, [they serve alone](bug-the-last-member-is-a-second-cluster.md).

**Cause.** No relay that runs has ever heard of the ruling. The command is the operator's word that the others are gone.

**What would mend it.** Only refusing everybody for good, or acknowledging no ruling in a region that is cut off. Each breaks another promise.

**Shown by** `TestARulingOutlastsTheLossOfTheRegionThatAloneHadIt` and `TestTheLastMemberWaitsForAClusterThatWentOnWithoutItAndIsDown`.
