# A reload that reused a relay's number ended every link

**Found by.** The review before this round.

**How it showed.** A relay has 64 numbers for the relays of its region, and 24 for regions. One that has left the file keeps its number.
The reload that brought a 65th name, or a 25th region, closed all of the relay's links, and every stream through it waited for a keyframe.

**Cause.** Tickets name their owners by these numbers. A packet that is on its way could bring the old owner's ticket to be taken for the new one's, and so reach it twice. Ending the links ruled that out.

**Fix.** No such number changes its owner any more. The relay refuses that file, says to restart it instead, and runs on as it was. A restart drains first, so it leaves only a short gap.

**What we weighed.** To reuse a number on a live link, both ends must agree on the packet from which it has its new meaning, also for what parity rebuilds and what waits in the queue.
An older neighbour could not, so its link would still end. Caches, demands and searches hold these numbers too. A mistake in any of them makes a copy, and a wait in place of that agreement would be a guess.

**Tests.** `TestAReloadThatWouldReuseANumberIsRefusedAndEndsNoLink`, `TestAnotherRegionsRelaysComeAndGoWithoutLimit` and `TestAReloadThatTheBackboneRefusesChangesNothing`. They replace three tests of the links' ending.

**Cost.** A region whose relays get new names needs a rolling restart once in 64 names. Until a relay has restarted, it has no link to the newcomer.
