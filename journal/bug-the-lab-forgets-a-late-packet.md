# On a host that stalls, the lab counts late packets and refusals as wrong answers

**What still happens.** If its host stalls for over 5 s, the lab counts late packets against `one_copy`.

**Open,** in the lab.

**Found by.** A void run of `offices.yaml`, seed 912, on a busy host: 7 breaches of `one_copy` and 36 of `acks_survive`.

**Reproduction.** We ran that seed on too few cores. Then, at 15% of its audience, we stopped processes without telling the lab.

| Run | `one_copy` | `acks_survive` |
|---|---|---|
| 60% of the audience on three cores | 0 | 0 |
| 70% on two | 0 | 4 |
| The lab stops for up to 4 s | 0 | 88 |
| Relays stop for up to 4 s | 0 | 91 |
| Both stop for up to 8 s | 247 | 294 |
| The same three times, with an audit that remembers 60 s | 0, 0, 0 | 379, 387, 303 |

**Cause.** Each breach of `acks_survive` was a `no_quorum`, as the report's `sessions_out_of_reach` shows. A lab that stands still cuts every link, and excuses only the cuts that it meant. No session was lost or stale.

The audit forgets a frame after 5 s and the scenario's own pauses. A packet that a longer stall held up is then one "which no sender sent". With the longer memory, no packet crossed a trunk twice, looped or came out of order.
We do not have the first run's examples, so that it had these causes is an inference.

**Why it stays.** Once it has forgotten a frame, the audit cannot tell a late packet from a late copy, which it must catch. To remember every path for the whole run takes memory without bound.

**Test.** `TestAPacketThatAStallHeldUpIsNoCopy` is expected to fail.
