# After `recover`, rulings that only the absent had do not hold

**Open.** The manual had this as a caveat. A region is cut off, removes somebody, and is then lost. After `trunkline recover` that person gets in elsewhere, until a relay of the region returns with its disk.
The reverse holds too. If those that were taken out were all the members, and start while the rest are down, [they serve alone](bug-the-last-member-is-a-second-cluster.md).

**Cause.** No relay that runs has ever heard of the ruling. The command is the operator's word that the others are gone.

**No fix is possible.** The rest have the same disks and messages as if the lost region had removed nobody. Only refusing everybody for good would mend that, or acknowledging no ruling in a region that is cut off, and each breaks a promise.
A majority would not do either, since `recover` is for the loss of most relays too. Any one relay may be the one that stays, so a ruling would have to wait for all, and one dead relay would stop every host.
The last member has the same disk, and hears the same silence, as in `TestAClusterThatHasShrunkToOneRelayRestartsByItself`, where it must serve. To have it wait would keep every such cluster down after a plain restart,
for the sake of one whose operator has said that this relay is gone, and then starts it.

**Shown by** `TestARulingOutlastsTheLossOfTheRegionThatAloneHadIt` and `TestTheLastMemberWaitsForAClusterThatWentOnWithoutItAndIsDown`.
