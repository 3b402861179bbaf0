# The status leaves settings and stopped relays out

**Found by** two testers of the operator's tools. The status exited 0 while relays differed in `keep_days` or `webhook`, or in any trunk of a region that lists no relay. It also did while three listed relays had stopped together, and so had left.

**Cause.** One digest named its settings by hand, and took trunks from the layout without empty regions. Only members were looked for.

**Fix.** Every exported field of the checked file has a digest, found by reflection, and the status names the one that differs. Zero fields are left out, so a release that adds one still agrees with the last.
A listed relay that leaves unasked is marked in the list of members.

A rolling restart that changes `webhook` would now wait for good after its first relay. `status --restarting` is for that loop.

**Shown by** `TestTheStatusComparesEverySetting` and `TestTheStatusMissesListedRelaysThatHaveStoppedTogether`.
