# About one new cluster in 75 decided nothing for its first seconds

**Fixed.** It looked like a split vote, and the first guess was to stand again sooner after a refusal. That changed none of 2,700 runs, and was left out.

**Cause.** A Raft message waits until the state that it reflects is saved. One that came during a save, and changed nothing, waited for the next save, and none was due. So the answers to a pre-vote lay on each voter until a timer ran out.
Any message of either log could be held up like that. It now goes with the save that is under way (`whenSaved`).

True splits were the rest. Each voter that recovers restarts all campaigns, so rivals stood at one instant. Now one of two withdraws at the pre-vote (`consensus/election.go`).

The slowest of 300 foundings on virtual time, with paths of up to 40 ms:

| | 2 voters | 3 | 5 |
|---|---|---|---|
| Before | 3.26 s | 1.01 | 2.02 |
| Messages go with the save | 3.26 | 0.70 | 0.69 |
| And a rival withdraws | 0.72 | 0.70 | 0.69 |

At first the rival that stayed merely ignored the other. If that one had still been recovering when it was asked, both waited. So it asks again.

Two tests had passed by the luck of their seeds, and showed two more faults:

| Fault | Fix | Gain by itself |
|---|---|---|
| The first to see a leader go was ignored by voters that had not yet, and they did not answer later. | They answer once they see it, and leave it time to win. | After the loss of the leader's region, the p99 of 200 fell from 3.2 to 2.0 s. |
| The pre-vote and the vote shared one timeout. | The vote gets as long again. | With 2 s of round trip, the slowest of 60 first leaders came after 35 s, not 70. |

**Cost.** The random storm now notices a voter that skips its recovery in 5 runs of 60, where it did in 17. So that check also has a storm of moving partitions, which notices it in 10 of 10.

**Tests.** `TestNoFirstElectionWaitsForASecondCampaign` and `TestWhatWaitsForASaveUnderWayNeedsNoOther`.
