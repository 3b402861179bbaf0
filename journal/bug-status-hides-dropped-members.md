# `status` was well though the file had dropped a voter or a region's members

**Found by.** A tester of the operator's tools, in the last release too.

| Showed | Cause | Fix |
|---|---|---|
| A dead voter was taken out of the file after a power cut, or in a cluster of two. No relay could ever join or leave. | The status counted only the voters that were still in the layout, and never asked whether they had a leader. | It counts them all, and each voter says if it has had no leader for 5 s. It then names `recover`. |
| A reload dropped a region whose joined relays still ran. They served on apart, where a removal did not hold. | A reload checked only listed relays, and the layout leaves out members with no region. | A reload is refused while such a member is in reach. Otherwise the status names it, until `recover` takes it out. |

**Tests.** `TestTheStatusTellsOfADeadVoterThatTheFileHasDropped`, `TestNoRegionIsDroppedUnseenWhileItHasMembers`.

**Cost.** A dead region with joined relays needs a `recover`, though it is out of the file. Nothing else shows that those do not run.
