# After racks stop in turn, one dead relay keeps the rest waiting

**Open.** Found by a tester of the operator's tools. Three of six listed relays stop together, and so leave. The other three stop later. If one of those does not start again, the five admit nobody.
Nothing is lost. `/readyz` names the missing relay, and `trunkline recover` ends the wait.

**Cause.** The cluster last had three members, and after a restart of all, a cluster of three needs each. Any one disk may have been rolled back, so two cannot show that the third has no newer ruling or vote.
For the same reason, nobody joins after a power cut until every voter is back.

**What would mend it.** Listed relays could stay members when they stop together. Their sessions would then lose their majority, which is why they leave.

**Shown by** `TestFiveOfSixRelaysServeAfterTheirRacksStoppedInTurn`.
