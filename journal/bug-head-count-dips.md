# The head count was too low for 3 s after a crash

**Found by.** The review of the release at cb3363e.

**Cause.** Counts were held through a crash only by relays that already served the meeting. In a small one, clients go to relays that are new to it.
Such a relay counts 100 ms after its first client, before the others have come or far regions have answered. It told that to its clients, and to other regions as its region's tally.

**Fix.** A relay that is new to a meeting writes its first tally after 2 s, and the dead relay's stands meanwhile. A browser keeps its count for 5 s after a change of relay.
Holding back the new relay's own first count was ruled out, since every newcomer there would see none.

**Cost.** Other regions count a region's first attendee 2 s later. After a move, a browser shows a real change up to 5 s late.
Somebody who resumes in another region is still counted in both for a few seconds, within the lag that the protocol states.

**Tests.** `TestThePagesHeadCountHoldsThroughACrash`, `TestTheHeadCountHoldsWhileClientsMoveToRelaysNewToTheMeeting`.
