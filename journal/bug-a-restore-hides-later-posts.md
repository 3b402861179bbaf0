# After a restore, an author's later posts were hidden for a minute

**Found by** a tester of the operator's tools.

**Showed.** Somebody posted after a backup, and again after its restore. The new posts were in no list or export for a minute, and again after each restart. Nothing said so.

**Cause.** A post waits for its author's last, which the restore had lost. Only a timer ended that wait, and it began anew at each start.

**Fix.** A relay that has held a post for a second asks every relay what it holds, and fetches that. If the earlier post is still missing, it writes a record that says so, which ends the wait everywhere and for good (`activity/lost.go`).
The timer still decides while a relay is silent or of an earlier release, or holds posts that may be carried from an ended meeting. With one relay away the question is asked after 5 minutes.
An export has the posts that wait, unless two or more relays are unreached.

**Tests.** `TestAPostThatFollowsALostOneIsSoonShownAndStaysSo`, `TestAnExportHasAPostThatFollowsALostOne`. `TestNoPostIsTakenForLostWhileARelayIsSilent` and `TestNoPostIsTakenForLostThatMayYetBeCarriedHere` guard the order.
`TestANewClientsPostWaitsForTheLastOfItsFormer` had a made-up id stand for a post beyond a cut. It now makes the cut, and also checks the order after the heal.
