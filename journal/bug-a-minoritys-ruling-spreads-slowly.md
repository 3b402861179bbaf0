# Seconds after a heal, a relay still denied an acknowledged mute

**Found by.** The recorded check, once: 5.9 s after a heal, in a region of nine where a relay had restarted with an old disk.

**Cause.** By reading, and in the ledger's simulated world; the run itself was not repeated. A minority can save a ruling on two disks. If its issuer then forgets it, nobody pushes it, and it spread by one random comparison a second.

**Fix.** Each second a replica also compares with every fellow in its region that has not shown the same table since its own last changed.

**What failed.** The extra datagrams moved a test's random draws, and showed that all relays began their idle comparisons of clocks with the same relay. That one then slowed its own sweep. Each now begins elsewhere.

**Test.** `TestARulingOnOneReplicaReachesItsFellowsAsACutHeals`.

**Cost.** A few datagrams within the region after each change. A read can still be stale for about a second after a heal.
