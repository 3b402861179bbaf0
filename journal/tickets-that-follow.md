# The second at the keyframe gate, after an outage

**Problem.** A silent zone gave pictures back in 2.3 to 2.5 s, though its trunks had new gateways after 1.25 s. The aim is 2 s.
We had put the rest down to [whoever is back first spending the gate](leaving-a-region-and-going-home.md#where-the-time-goes).

**Cause.** A trace of each keyframe showed that the first one was in a cache next to every region that waited. It could not go on.
Trunks come back one by one, so it had passed before the way beyond was known, and those regions' [tickets](tickets.md) had stayed in another cache.

## Options

| Option | Outcome |
|---|---|
| A gate with a burst allowance | It breaks `keyframe_rate`. |
| Asking upstream for what the region never got | What a dead gateway had read has entered the region, and nothing shows what that was. [It was built once, and made copies](bug-refill-enters-twice.md). |
| Holding a source's first request until its trunks are back | Not built. Near viewers would wait longer. |
| **Tickets follow their packets, in a message** | **Chosen.** A ticket is moved and never made, so the proof of one copy stands. An older relay drops the message, and those tickets with it. |

Simulated at a tenth of the audience, on seeds 1 to 5. Each row adds to the last.

| | `zone-silent`: worst resume, s | Frozen seconds | `larger-zone`: worst resume, s | Frozen seconds |
|---|---|---|---|---|
| Before | 2.20 to 2.46 | 11.3 | 1.79 to 2.08 | 8.3 |
| Tickets go down to a branch that claims them | 1.95 to 2.26 | 9.8 | 1.64 to 2.08 | 7.6 |
| And back up, when the routes have changed | 1.95 to 2.19 | 9.8 | 1.61 to 2.09 | 7.4 |
| A keyframe is replayed though some behind the branch lack tickets | 1.88 to 2.17 | 9.8 | 1.62 to 1.98 | 7.3 |

The first step is nearly all of the gain. **The aim is still missed.** What is left is a ring whose two sides each believe that they are the way to a region. Its ticket then waits on the side that it does not ask.

## The all-hands' frozen seconds

The simulator has no CPU, so it shows what the design costs. This is `harborline.yaml` at 2% of its audience, on seeds 1 to 4.

| Cause | Frozen seconds |
|---|---|
| The gateway's crash | 0.5 to 1.6 |
| The squeezed trunk | 0.4 to 1.0 |
| The crash of the speaker's home | 0.1 to 0.5 |
| All other time | 1.4 to 1.9 |
| In all | 2.6 to 4.2 |

Its worst resume is 0.9 to 1.4 s. So of the 33 frozen seconds at full size, about 29 come from the [full machine](a-switch-on-a-full-machine.md), and not from the gate.

**The floor of a resume.** A stream that lost a packet with its gateway needs a keyframe. If its sender was asked just before, that takes 1.08 s, a frame and the way from the sender: 1.2 to 1.4 s here.
The same holds for a viewer with no marks, counted from its move.
