# After `recover`, rulings that only the absent had did not hold

**Fixed** by [committing decisions](committing-decisions.md): most voters must have a ruling, so with three regions no one of them can be alone with it (`TestAConfirmedDecisionOutlastsTheLossOfOneOfThreeRegions`, `TestNoRulingIsConfirmedThatOnlyTheLesserRegionHas`).

**Showed.** A region was cut off, removed somebody, and was then lost. After `trunkline recover` that person got in elsewhere, until a relay of the region returned with its disk.

**Cause.** Two disks of one region were enough to acknowledge. This page once held that no fix was possible, since a region that is cut off had to go on ruling. That promise was the cause.

**Outside the fault model** are the loss of most voters, and a relay that `recover` took for gone and that [starts while the rest are down](bug-the-last-member-is-a-second-cluster.md). The rulings of both merge when they meet (`TestTheLastMemberAndAClusterThatWentOnWithoutItMergeTheirRulings`).
