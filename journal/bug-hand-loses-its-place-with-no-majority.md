# A crash just after the ack cost a hand its place

**Found by.** The author of [the fix for hands in a failover](bug-hand-in-a-failover.md), as a limit of it.

**Cause.** The ack did not wait for the write.

**Fix.** It waits for the write's outcome. The tests are `TestTheAckOfAHandWaitsForItsPlaceToBeSaved` and `TestAHandDuringAResumeIsSavedWithIt`.

**Cost.** The ack comes one save later, or after 2.3 s if the cell has no majority. Hosts see the hand at once.

**Open.** With no majority the hand is acknowledged all the same. If its relay then crashes, the hand comes back at the end of the queue.
`TestAHandThatIsAcknowledgedWithNoMajorityHasItsPlaceSaved` in `internal/signal/signalling` shows it.

**Rejected.** A refusal saves the place no better, and would tell the person that a hand has failed which hosts see.
