# Leaving a silent region, and going home

Two faults showed when whole regions were lost. A client dialled each of its eight listed neighbours before any far relay, so a silent region cost over 3 s.
And nobody went back: 206 of 206 clients were still abroad 24 s after their region's return, drawing 550 Mbps between regions.

## Leaving

A silent relay looks like a slow one, so a client can only count unanswered dials. With three of them beside its lost home, it dials other regions first for the rest of the round.
The Go client still knocks at one near relay every 150 ms, and a near hello beats a far one. If half of a region is dead, one displaced client in eight gets that far.

The second cost was less plain. Each join hangs up on the other dials, which then count as untried. So after a far relay's refusal the client dialled its dead neighbours again.
The verdict on the region now outlasts the join. The browser shuns the near dials that a far hello has overtaken.

The simulator, seed 1, with times for displaced viewers:

| Scenario | | `resume_3s` | p50, ms | Worst, ms | Dials an attendee |
|---|---|---|---|---|---|
| `large-region-silent` | Before | 124 | 2,272 | 3,539 | 8.6 |
| | After | 0 | 1,244 | 2,307 | 5.5 |
| `region-into-full` | Before | 158 | 1,940 | 4,429 | 3.1 |
| | After | 22 | 1,436 | 3,417 | 3.0 |

The second is [still open](bug-a-silent-region-fills-the-next.md).

### Where the time goes

The aim is 2 s. These are seconds after the silence begins, from `TestScenario -story` on two files of `scenarios/outages`, seed 1, at full size.

| Step | `zone-silent` | `large-region-silent` |
|---|---|---|
| Resumes reach a running relay: first, median, last | 0.47, 0.53, 0.71 | 0.83, 0.84, 1.13 |
| Senders are refused, since their cell is out of reach, and go on | Not awaited | 1.13 to 1.16 |
| Each source's first keyframe | 0.53 to 0.83 | 1.13 to 1.25 |
| Trunks have new gateways | 0.86 to 1.25 | None is left |
| The first keyframe after the gate opens again | 1.66 to 2.04 | Not seen on a link |
| Most stalled pictures are reported as playing | 1.9 to 2.3 | 2.3 to 2.5 |

Failover itself is over in 1.25 s. The other second is the keyframe gate: whoever is back first spends a source's request.
In a zone's silence that is the sender's own region, while the trunks are still down. In a region's it seems to be the quickest viewers, 0.3 s ahead of the slowest.

So quicker dials alone would not meet the aim. [The cause turned out to be stranded tickets](tickets-that-follow.md). We had thought of two cures, and built neither:

- Send a trunk that has just been taken the cached frames since a recent keyframe. That is a burst on a new link: see [the replay](takeover-replay.md).
- Hold a source's first request while a trunk that carried it has no gateway. Near viewers would wait up to 0.7 s longer.

The 3.3 s on a congested last mile in [the full-size run](eleventh-runs.md) is about one gate more. That is a guess, since neither file has such a line.

## Going home

| Design | For | Against |
|---|---|---|
| The far relay says when a region is back | No dial to a dead region | Joins must name a region. The mesh does not know whether this client can reach it, so a retry is needed anyway. |
| The spare connection is the probe | No new timer | A client abroad has no spare while its region is dead. |
| **The client tries one relay every 10 to 40 s** | No new message, and old relays do. It also brings back those whom a full region turned away. | Up to 40 s abroad |

Only the last was built. The move is a drain's handover. The spread makes 2,700 clients about 110 a second, and a hello that is starting, full or overloaded sends one back to wait.
A mean of 15 s was the first thought. But Chromium delays every new WebSocket by up to 5 s once about 16 have failed within minutes, which would slow the next failover.
For the same reason a client abroad now keeps its spare in the region where it is.

Three kinds of client stay. A sender's move is a gap for everybody. One that left because no media got through would meet the same firewall.
And one whose link names a farther region than its present relay's sees that in the time of the dial.

On real processes, `region-stays-abroad` at 0.6 of its audience had all 120 displaced attendees home 60 s after the return, and broke no promise. That is one run.

Somebody who joins by a name with health checks during the outage takes the far region for their own, and stays there.
