# A policed last mile with jitter dropped a few base packets beside higher layers

**What still happens.** A steady rate limit rarely loses a few base packets.

**Found by.** A tester of the fixes for last miles.

**How it showed.** 100 viewers watch a stage and two tiles through 1 Mbps policers with a bucket of 50 kB and 15 ms of jitter. In many runs of 25 s, one or two of them lost 4 to 15 of about 120 base packets in a second, while they were sent a higher layer.
That breaks `base_last`, long after the join and with no fault.

The first guess was that a probe empties the bucket ahead of the media. Logging each report of the lines that failed showed other causes.

| Cause | Fix |
|---|---|
| Jitter passed for a download, or began a probation, while the policer's rate was not yet known or was then forgotten. When that lapsed, the line passed for wide and got all its layers at once. | After a crowd, or a probation that found no limit, a line is taken for a policer that has just carried the base layers. Higher layers return as probes prove the room (`endHold`). |
| One reading of the rate was a tenth too high, and later ones could only raise it. | A reading that is lower lowers it. One that is a little higher counts half. |

| Simulated runs that break a promise | Before, seeds from 1,100,001 | After, from 1,300,001 |
|---|---|---|
| That case | 15 of 60 | 1 of 70 |

The fix for probations came from failures among the second row of seeds, so they are not quite unseen.
Real processes do not confirm a gain. On a busy machine the outside check's `lines-policer`, whose lines have no jitter of their own, broke `base_last` 1, 4, 3 and 10 times without this fix, and 5, 10, 6 and 3 times with it (seeds 3102 and 3103, twice each).
So few runs cannot rule out a small loss. With an earlier version, seed 3101 broke nothing in one run, and four promises in one whose cores a sweep was using too.

**Tests.** `TestALineProvesItsRoomAfterCrossTraffic`, `TestALineProvesItsRoomAfterAProbation`, `TestAnEstimateThatIsALittleHighComesDown` and the regression `a-jittery-policer-is-forgotten`.

**Cost.** Higher layers return three probes later after a download or such a probation.

**With twice the jitter** 4 of 150 seeds still failed. Jitter spread the line's first burst, which the policer's tokens had let through, so it read as a queue of 5 Mbps. The probation that followed then seemed to have found a limit, and ended with no proof.
A limit that rests on a burst alone no longer counts, and none of the 150 fails. The asked-layer share stayed at 0.737. The tests are `TestALineProvesItsRoomIfOnlyABurstHasMeasuredIt` and the regression `jittery-policer`.

**Still open.** About one drawn policed line in 300 overflows, which is not traced.
Those real runs also have breaches 10 to 35 s into a connection, with and without the fix, as when a policer is [forgotten after a pause](bug-policer-begins-unseen.md). They were not traced, and 40 simulated runs with pauses showed none.

## It has not grown

The recorder's `lines-policer` once broke `base_last` 0 times at a210a47d, and later 8, 3 and 5 times with shared lines and paired stage frames. We suspected those two, and were wrong: the count follows the host's load.
The builds of each real row ran at the same time on the same five cores.

| Breaches of `base_last` | a210a47d | d72f4f24 |
|---|---|---|
| Simulated: the recorder's three policers and faults, 30 seeds, with and without `-packed` | 0 | 0 |
| The recorder with 40 viewers and three regions, seeds 7107 to 7109 | 1, 0, 0 | 2, 0, 0 |
| All 40 policed, and four runs at once, so that the recorder stalled about 20 times | 26, 23 | 27, 19 |

In the last row, each build had a line that lost up to half its base packets for 4 to 8 s. That is not traced. A guess: a stall spoils a train, and each false alarm doubles the loss that is excused.

**Shown by** `TestNoDrawnLineOverflowsItsPolicer`.
