# After most of a cell's disks were full for over 4 minutes, a failover ended its sessions

**Found by.** A tester of the store's fixes.

**Showed.** Two disks of three were full for 260 s. Room was made, and the clients' relay was drained. Every resume got `ended`, though the clients had never left.

**Cause.** Leases stood still only while a majority was out of reach. With full disks nothing could renew them, and they ran out.

**Fix.** They run only while a majority can save. A relay that hears its cell meanwhile still knows that the cell has not run without it, so it takes its records along on a skip.

**Tests.** `TestLeasesStandStillWhileMostOfACellCannotSave`. `TestARegionThatCannotSaveKeepsItsSessionsWhenItBeginsToBorrow` guards the skip.

**Cost.** A cell that cannot write forgets no records, up to 100,000.
