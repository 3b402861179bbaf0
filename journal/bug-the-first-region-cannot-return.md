# The first region cannot come back from no relays

**Found by** a tester of the operator's tools. The chart's first release joins at its own pods only. Once all had left, they asked each other for good, though another region ran.

**Cause.** A relay tried only `--join` and the file. It also stopped at the first answer, even from a relay that was itself waiting.

**Fix.** It also tries the members in its saved list, and goes on until a member answers. If its disk is empty, [the other regions tell it](bug-founders-begin-again.md).

A second tester found the same mistake in a relay with no file. It asked for new settings only where it had joined, so after that relay left it still admitted a revoked office. It now asks all members.

**Shown by** `TestTheFirstRegionComesBackFromNoRelays` and `TestARelayWithNoFileFollowsAfterItsSponsorHasLeft`.
