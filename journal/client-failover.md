# How a client leaves a relay and finds the next

**Problem.** A crashed relay closes its sockets, but a paused one accepts TCP and says nothing. A client's own process
can be late too, and a lost TCP segment stalls signalling for 200 ms.

**Silence.** A fixed deadline blames the relay for the client's own stall: with that rule `TestNoFalseAlarms` fails. So
the wait after a ping is spent in 50 ms steps, each counting for at most 75 ms. The ping goes over both the WebSocket and
UDP.

**Finding a relay.** Dialling one at a time costs a whole timeout for each paused relay. Dialling several at once
multiplies the connections in every crash. So another dial starts after 60 ms and two round trips, or at once when one
fails. Only the first clean `hello` gets a join, because each join fences the one before it.

**Measured** in the lab, with 200 attendees and 6 relays on a shared machine. The figure is from giving up on a relay
until media can flow on the next, as p50 (max) in ms:

| Last mile, one way | After a crash | After a pause |
|---|---|---|
| None | 25 (30) | 42 (73) |
| 12 ms, 0.3% loss | 150 (354) | 148 (342) |
| 30 ms, 1% loss | 348 (355) | 342 (360) |

That is about six round trips. The picture takes longer unless the new relay can continue from the client's marks:

| After a crash, first frame of each source | Frames | p50 | Max |
|---|---|---|---|
| Continued from a mark | 72 | 93 | 176 |
| With marks, from a keyframe | 214 | 502 | 2,196 |
| With no marks | 288 | 1,214 | 2,449 |

The rows cover streams that were intact when the relay died, and include crashes that also took a gateway or a sender's
home. Both tables are from before the client kept media that came ahead of its keys.

**A wrong guess.** When a speaker's home stopped, far viewers often waited 1.1 s. The first suspect was the sender's
opening keyframe reaching the relay before the relay's keys. A trace showed no such packet in 12 runs. The wait came when
that home was also the gateway (5 runs of 5), or the trunk's link was new (3 of 10); otherwise it was 25 to 181 ms (20
runs). A new link does not replay, and the sender's new home keeps its gate shut for a second. A second unasked keyframe
from the client might hide this, but not for browsers, so it is not sent.

**From a stranded relay.** A partition can strand every relay in reach, and a client then stayed wherever it was. `hello` and `move` now count the
relays and regions in reach, and clients go to the greater fragment. Of the 302 hard partitions in [split regions](split-regions.md), 24 failed without that, and 21 with it.
Refusing lesser fragments, and other regions while the home reaches several, cut their joins from 1,037 to 915.

It does not help a client whose relay has died: within its first 200 ms no relay knows yet that the same crash has cut it off (seeds 209079, 213339).
