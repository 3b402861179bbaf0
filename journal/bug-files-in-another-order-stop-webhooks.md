# Cluster files that listed the relays in different orders stopped all webhooks

**Found by.** A tester of the operator's tools.

**Showed.** The first two relays were swapped, and only one was reloaded. No event came of a meeting in that time, and `status` said that all was well.

**Cause.** The first relay in the file reports, and each took the other for that. No digest covered the order.

**Fix.** A reporter goes on until another outbids it. A relay that hears no reporter asks the first in its file, and stands in if that one declines. Of two that are each first, the one with the higher id yields.
Relays nudge the first, and whoever last asked them as the reporter. `status` compares the order.

**What failed.** At first they nudged only the latter. A tester of this fix found that a reporter of cb3363e, after going back, then heard of no change, and ended live sources.
The test is `TestTheFirstRelayIsNudgedThoughAnotherWasLastHeardToReport`. [A pause](bug-a-woken-reporter-starts-an-ended-meeting.md) showed a second fault.

**Not taken.** Choosing by id, or putting the order into an existing digest, would make two releases disagree throughout an upgrade. Standing in on silence alone would fight a reporter of an earlier release, which asks only two deputies.

**Tests.** `TestEventsComeWhileFilesDifferInTheirOrder`, `TestStatusShowsFilesInAnotherOrder`.

**Cost.** Two more fields in the reporter's messages, and `order` in a relay's health. If the reporter restarts into such a file, nobody reports for about 5 s, and a second more for every eight relays.
