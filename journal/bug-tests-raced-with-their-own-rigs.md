# Tests raced with their own rigs

**Found by.** [The search for unsteady tests](bug-tests-took-a-busy-relay-for-a-broken-one.md), and reading.

| Test | Cause | Now |
|---|---|---|
| `TestEventsComeOnceTheAwaitedRelaysHaveLeftTheFile` failed 7 times in 10, on virtual time. | Its fault came at the instant of the reporter's round, and goroutines at one instant run in any order. An offer could be on its way, and rightly refill the lost disk. | The fault comes between two rounds. |
| `TestEveryEndingReleasesGoroutinesAndDescriptors` | A slow relay starts another shard, and the process keeps a descriptor for each of its threads. | The relay has one shard, and those descriptors are not counted. |
| `TestASenderThatResumesTwiceWithOneTokenIsSeenInANewIncarnation` | It waited for exactly the next incarnation, and a failover skips one. | Each must be higher than the last that played. |
| `TestAWokenRelayDoesNotUndoARemovalWithAnOldRequest` | It gave a removal one second to spread. | It waits for that, and then for one second more. |
| The lab's hosts, and the real Prometheus | They used a port that the system had handed out and taken back. | They reserve one as relays do. |
| `TestNoAnswerAtAHealLacksWhatTheOtherSideAcknowledged` got 503 on the side with three of five voters, once in CI. | The rig began at the first election. The cut came 64 ms after the log was founded, and no leader had yet begun to decide. A voter whose empty disk has not caught up rightly waits for the other side. | Each test of `e2e/event` begins once a leader decides and all voters have caught up. |

That failure did not come back in 1,100 starts of whole relays, nor in 1,500 seeds of the stores alone. With 10% loss, a cut at the first election stopped decisions in 5 of 150 seeds, each with such a voter on the larger side. A cut after the longer wait did so in none.
So the cause fits the log, which does not show each voter's state. `TestMostVotersDecideInAPartitionOnceTheyHaveCaughtUpWithAFirstStart` keeps the second half.
