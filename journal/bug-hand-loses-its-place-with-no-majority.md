# A crash just after the ack cost a hand its place

**Found by.** The author of [the fix for hands in a failover](bug-hand-in-a-failover.md), as a limit of it.

**Cause.** The ack did not wait for the write.

**Fix.** It waits for the write's outcome. The tests are `TestTheAckOfAHandWaitsForItsPlaceToBeSaved` and `TestAHandDuringAResumeIsSavedWithIt`.

**Cost.** The ack comes one save later, or after 2.3 s if the cell has no majority. Hosts see the hand at once.

## With no majority

The hand was acknowledged all the same. If its relay then crashed, it came back at the end of the queue.

**Fix.** The resume token carries the hand's date under the cluster's seal, and the client gets the new token before the ack. No client had to change.
Both the token and the saved state count the hand's changes, and the later one holds. So an old token does not bring back the place of a hand that has been lowered.

**Tests.** `TestAHandThatIsAcknowledgedWithNoMajorityKeepsItsPlace`, on real relays, and `TestAResumeGoesByTheLaterOfTheSavedHandAndTheTokens`.
The first replaces a test that wanted no ack until the place was on a disk.

**Cost.** One `resume_token` message for each change of a hand. The token grows by up to 12 characters, and the saved state by a count. Both are trailing fields, which earlier releases ignore.

**Rejected.** A refusal saves the place no better, and would tell the person that a hand has failed which hosts see. The store already goes on trying a refused save, but that dies with its relay.
