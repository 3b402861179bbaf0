# After racks stop in turn, one dead relay keeps the rest waiting

**Open,** and no fix is possible. Found by a tester of the operator's tools. Three of six listed relays stop together, and so leave. The other three stop later. If one of those does not start again, the five admit nobody.
Nothing is lost. `/readyz` names the missing relay, and `trunkline recover` ends the wait.

**Cause.** The cluster last had three members, and after a restart of all, a cluster of three needs each. Any one disk may have been rolled back, so two cannot show that the third has no newer ruling or vote.
For the same reason, nobody joins a cluster of four after a power cut until its three voters are back. [With five voters, four are enough](bug-joins-wait-for-every-voter.md).

**The proof** is `TestFiveOfSixRelaysWaitForARulingThatOnlyTheSixthStillHas`. Two of the last three acknowledge a removal, and one of them is rolled back to its earlier clean stop.
The five then have the same rulings on their disks as in the harmless case.

**Tried.** To go on without the sixth, as `recover` does. In that test the five then admit the removed person. A mark of a clean stop would not help, since the rollback restores it.
Listed relays could instead stay members when they stop together. Their sessions would then lose their majority, which is why they leave.

**Shown by** `TestFiveOfSixRelaysServeAfterTheirRacksStoppedInTurn`.
