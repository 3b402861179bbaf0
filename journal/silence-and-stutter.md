# Silence that is no failure, and failure that is not silent

## A queue on the client's line

**Problem.** The Go client hung up after 500 ms of silence. A download that fills a 1 s queue makes such a silence, and the next relay is behind the same queue.

**Choice.** Silence starts a search and ends nothing, as in the browser client. Another relay's hello crosses the queue at least twice, and the home's
answer once, so the home wins unless it has really stopped. A real failover is no slower, since the search starts at the same moment.
A longer timeout would have slowed every failover, and was not built.

**A wrong guess.** The first version kept a silent home until a rival answered, however long that took. In 3 of 600 simulated runs a promise broke. In the one
that was traced, a cluster's only relay was paused for 4 s, and the application heard nothing for over 3 s. Now the client hangs up 1.5 s into the search, and all three pass.

## A relay that stutters

**Problem.** A relay that is stopped for 100 to 390 ms at a time, and runs for a few between, is never silent for long enough to lose a link or a client.
An outside recorder saw freezes of 3.1 to 4.1 s, also on healthy relays behind it.

| Who notices | Outcome |
|---|---|
| Each client, from gaps in its media | Not built. It cannot tell this from its own line, it frees no trunk, and other people's clients would not do it. |
| The neighbours, from late heartbeats | Not built. They would have to agree, and then tell the relay, which has the clients. |
| The relay, from gaps between its turns | Built. It reuses the drain's election and the stranded relay's `move`, so no message and no client changed. |

Of 150 simulated runs with stutters and policers, 10 broke `resume_3s` before and 4 after. Those 4 broke it before too.

Three things were learned on the way:

- The drain's gentle handover, in which two links overlap, broke `one_link`. A relay that stutters now just closes its link.
- A region's only relay has nobody to give its trunks to, and viewers behind it still waited 4.9 s. Its trunks now cost as much as ones that flap, so trees go round.
- On one overloaded machine every relay stutters, and all clients would dial all relays for nothing. So a relay keeps its clients when its neighbours all say the same.

Stops under 150 ms are not counted. A relay under a CPU quota has those, and needs to send less, not to be left.
