# A recording that expired during an upgrade kept a relay from being ready

**Found by** a tester of the operator's tools. The upgraded relay said "fetching recordings" for good, so the upgrade could not go on.

**Cause.** [An expired copy stays](bug-one-stale-file-empties-the-bucket.md) until all relays agree, which an earlier release never does. Its holder no longer looked after it, but still told the other holder that a copy was owed.

**Fix.** A copy is looked after like any other while a relay in reach would keep it. Otherwise it counts for neither readiness, `status` nor a leave. The sweep of the bucket and the holders now also ask one function whether a recording has expired.

**What it broke.** At first a relay went by its own `keep_days` for that. A tester had two holders with a lower one leave in turn, and lost the recording.

**Tests.** `TestACopyThatOnlyOneRelayWouldKeepIsLookedAfter` and `TestNobodyWaitsForACopyThatStaysOnlyForAnEarlierRelease`.
