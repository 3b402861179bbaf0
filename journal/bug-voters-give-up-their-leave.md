# Voters give up their leave, and take the majority along

**Found by** [the outside check](eleventh-check.md), on starved cores: two voters gave up their leave, and no later one was granted. It was not traced then. Reading found this way to the same end, and we have not shown that it was the same.

**Cause.** A voter that fell silent while in reach was removed, and never chosen again until it had been out of reach. If only such relays stayed, nobody could take the leavers' votes. After 20 s they exited as voters.

**Fix.** Such a relay is passed over for 10 s, or for as long as [it says that its disk fails](bug-one-bad-disk-stops-the-rest.md). A voter does not give up while the log has a leader.

Random stops and crashes showed the opposite fault. A relay that still held data waited for good when most voters died during its leave. It now exits after 20 s, as the manual says.

**Shown by** `TestAVoterThatOnceFellSilentTakesOverFromThoseThatLeave` and `TestALeaveEndsWhenMostVotersDieDuringIt`.
