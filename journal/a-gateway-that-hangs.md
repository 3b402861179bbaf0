# A gateway that hangs

**Problem.** A paused relay sends no ICMP, so its trunks stood still for the [400 ms](failure-timeout.md) of a lease, and then for a takeover and a keyframe.
But a relay that is short of CPU is stopped for as long, and must keep its links.

## Options

| Option | Outcome |
|---|---|
| A lease that follows each link's lateness | Not built. A false alarm would end the relay's links in its region, and so cost its own attendees and senders a keyframe too. |
| **The heir asks after the gateway, and only the trunks change hands** | **Chosen** (`366b501`). It asks after 20 ms of silence, and only while the gateway carries media, so an idle cluster pays nothing. |
| New tickets for what the hung gateway has not read | Rejected. It may wake and send them. |
| Letting a woken gateway send its backlog over the old link | Not kept. It would make a false alarm nearly free, but two links then carry one trunk's media, which `one_link` forbids. |

The heir counts unanswered questions and not time, so its own stops prove nothing. It waits for four times the latest answer that it has lately had.
Every other relay believes it only as far as its own link bears that out.

## How soon

Mean frozen seconds over five seeds. Simulated: harborline.yaml cut short, with 1% of its audience. A punctual gateway is stopped once.

| Stopped for | The lease alone | Suspected after 100 ms | After 200 ms |
|---|---|---|---|
| 150 ms | 0.08 | 1.08 | No alarm |
| 250 ms | 1.11 | | 1.61 |
| 300 ms | 1.31 | 1.39 | |
| 4 s | 2.77 | 1.72 | 2.03 |

We first chose 100 ms, which is longer than a quota's stop. But a false alarm then cost as much as a true one saved, and short stops are far more common than hangs.
A stop under 200 ms freezes next to nothing, so that is the least. We had aimed at 1.5 for the long pause, and neither reaches it.
Each stream needs a keyframe, many wait at the gate, and the relay's own clients take 500 ms to leave.

## False alarms

Nine real relays and the lab shared two cores with busy loops for 40 s, with the least stop at 100 ms. One run each.

| Beside them | Gateways suspected | Links that ended by silence |
|---|---|---|
| 0, 8 or 32 loops | 0 | 0 |
| 128 loops, under which the run collapses | 0 | 96 |
| Quotas of 80% and 50% | 0 | 3 |

Where relays are late, the heir has learnt so before a stop is long enough.

## What went wrong on the way

- **The suspicion ended with the link.** At the lease the heir lost its link a moment before its neighbours did, believed the old status again, and closed the new trunk.
- **It then ended too soon in another way,** which only real processes showed. A neighbour with a longer lease kept the gateway in the part, and one pause froze 4.5 s. It now lasts while the gateway's status claims the trunk.
- **The hung gateway's demand still took tickets.** A keyframe that one region had asked for went to it with the tickets of the others, which then waited 1.3 s.
- **A stream counted as bridged** by its old way for 150 ms, so nobody asked for a keyframe.
- **Splits looked like hangs,** and skipped the waits that keep two pairs of parts off one trunk. Both ends now act only if the rest of their region is on time.
- **Closing the old link at the far end lost a keyframe** when the gateway had only been cut off for 150 ms. That end now goes on reading it.
