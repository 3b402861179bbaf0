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

## Large outages on real processes

These are files of `scenarios/outages`, at full size unless a row says otherwise. Each figure is one run, on five cores of a busy machine. A † marks 8 or 16 cores of a quiet one.

| Case | Aim | Worst resume, s | Besides |
|---|---|---|---|
| `zone-silent` | 2 s | 2.17†, 2.25†, 2.32, 2.38, 2.45. It had been 2.34. | 10.0†, 10.7†, 11.8, 12.9 and 13.6 frozen seconds, from 13.0. Nobody refused. |
| `large-region-silent` | 2 s | 1.62, and 2.81 beside a compiler | |
| `region-stays-abroad`, for 80 s | 2 s; 99% home in 60 s | 1.38 | All were home. |
| `half-dead-redial-storm` | 3 s; 5 dials | 1.56†, 2.22 | 2.9† and 3.8 dials an attendee |
| `half-dead-on-two-cores` at 0.8, on all five | 3 s | 1.88 | |
| `power-cut` | 3 s | 2.28† (void), **4.03, 4.54** (void), **4.77** | No session lost. At 0.4, 2.64 with a short cut, and **3.58** beside a compiler. |
| `lossy-trunk` | Overhead of 1.8 | | 1.59 |
| `region-gone` | No breach | 1.33 | |
| `region-into-full` | No breach | **3.26**† | [Open](bug-a-silent-region-fills-the-next.md) |

On the busy machine the gain for a silent zone does not show. The other files ran only before these changes. All held but [`power-cut-staggered`](bug-relays-boot-one-by-one.md), and `half-dead-redial-storm` beside a compiler.

**A power cut on five cores breaks `resume_3s`,** as it did before, when one run took 3.49 s. In turn, with a short cut, the earlier build had 692 violations and this one 33. Twenty relays need 0.6 to 0.9 s to start there, and the first few get everybody, a third of them from other regions.
A client that passes over a far relay which is still starting left nobody abroad, in place of 21%. Its p99 fell from 1.70 to 1.52 s, but its worst rose to 2.58 s. That was one void run, and it was not kept.
