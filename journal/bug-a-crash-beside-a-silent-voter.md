# With three voters, a crash beside a silent one stops decisions

**Open,** and any fix would move the stall elsewhere. One of three voters falls silent, and a second crashes within the 10 s before that is replaced. Nothing is then decided, and no relay joins, until the first is back or an operator runs `recover`.
Nothing is lost or answered wrongly, and media goes on. It does not happen if [the first one's port is closed](fencing-a-dead-voter.md), if [the second stops in order](fencing-a-dead-voter.md#a-will), or with five voters.

**Why.** Call the silent one A. A majority must be able to go on if A returns and B is then away, so A and C may commit without B. Take two runs.

1. A is dead. C crashes and restarts, and B hears nothing from either meanwhile.
2. B is cut off, and A and C commit a decision. Then A dies, and C restarts with a disk that is rolled back unseen.

B and C hold the same in both. To go on in the first undoes a confirmed decision in the second.

| Option | Why not |
|---|---|
| Fence A on silence | A then needs both others to come back. A partition that moves from A to B would stop the log, though two voters run and hear each other. |
| The same, but A needs only C once B has been away for a minute, and B vouches for A only within that | Safety would rest on B's clock, which stands still in a suspended machine. |

**Test.** `TestDecisionsGoOnIfOneOfThreeVotersCrashesBesideASilentOne` is marked as expected to fail.
