# `drain` of a hung relay that had joined never returned

**Found by** a tester of the operator's tools, who stopped a relay with SIGSTOP.

**Cause.** The request has no timeout, since a leave takes as long as its data needs. A listed relay is first asked for its status, but a joined one was only looked up in another's.

**Fix.** A relay that the others cannot reach is asked for its own status first. So one that is only cut off from them can still be drained.

**Test.** `TestDrainGivesUpOnAJoinedRelayThatHangs`.
