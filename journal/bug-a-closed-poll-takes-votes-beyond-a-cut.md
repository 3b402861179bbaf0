# A closed poll took votes beyond a cut

**Found by.** A review of the manual's caveats.

**Showed.** A host closed a poll and read the result out. A region that was cut off went on voting, and the result changed at the heal.

**Cause.** Each side took silence for "still open".

**Fix.** The smaller side refuses votes in polls from before the cut, and only the larger side acknowledges a closing (`activity/side.go`). With two relays away that ack waits 0.7 s, in which the others see the cut.
Elsewhere a closing gets `no_quorum` and `applied`. Upvotes, and polls that are opened during the cut, go on everywhere.

| Not chosen | Why |
|---|---|
| Drop late votes at the heal | They were acknowledged. |
| Break a tie between halves | The loss of one region of two would stop voting. |
| A majority confirms each batch of votes | 48 relays would exchange 11,000 datagrams a second. |

**What failed.** A tester of this fix showed that waiting votes all passed as the links came back, before the closing had. A room now first asks every relay what it has written (`TestAClosedPollTakesNoVoteAsACutHeals`). If the closing's own relay has died, the replicas get 0.7 s or more to bring it. A relay that has stood still does the same. The tester also stopped all votes by adding a large region to the file, so relays that were added [count only once they have been in reach](bug-a-restart-counts-relays-that-never-ran.md).
A poll of the smaller side's own could be taken across by a relay that changed sides, and be closed there. So it too takes no votes while a relay that knew it is away (`TestAPollOfTheSmallerSideTakesNoVoteOnceARelayHasTakenItAcross`). At first any change of that side stopped it for good, and a tester did that with one restart (`TestAPollOfTheSmallerSideGoesOnAfterARestartThere`). A poll that a relay brings over to the smaller side still passes for its own.

**Cost.** People on the smaller side cannot vote until the heal. If most relays are dead, a host must open the poll anew, or the operator take them out. A relay of an earlier release still takes such votes.

**Tests.** `TestAClosedPollTakesNoVoteBeyondACut`, `TestOnlyTheLargerSideAcknowledgesAClosing`, `TestHalfOfTheRelaysGoOnVoting`.
