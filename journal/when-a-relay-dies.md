# When a relay dies: ask its kernel, and take the tickets back

**Problem.** A gateway's crash froze every stream behind it: 400 ms of silence, an election, fresh demand, and then a keyframe, since
[tickets](tickets.md) that were sent to the dead relay were lost. That was nearly all the frozen time of the all-hands.

## Options

| Option | Outcome |
|---|---|
| A shorter or adaptive lease | Not built. Tickets make it safe, but on a [busy machine](a-busy-machine.md) each false alarm costs keyframes. |
| **"Port unreachable"** | **Chosen.** It comes in a round trip of the LAN, and a slow process never causes it. It also proves that the packet was not read. |
| Making new tickets for all that the dead relay was sent | Rejected. What it had forwarded would enter a region twice. |
| **Taking back the tickets of what met the closed port,** inside the region | **Chosen.** Those packets had crossed no trunk. |
| Taking them back across a trunk too, and sending the gap again unasked | Built, and taken out. See below. [A later design](refilling-a-gap.md) paid for each copy beforehand, and [went too](bug-refill-enters-twice.md). |
| A standby link that holds each trunk's demand | Not built. It doubles demand messages in calm time. |

## What it gives

Frozen seconds per attendee from the gateway's crash. Simulated: harborline.yaml cut to 24 s, with 2% of its audience. We had aimed at 0.5.

| Seeds 1 to 6 | | | | | | |
|---|---|---|---|---|---|---|
| Before | 2.99 | 3.60 | 3.38 | 2.37 | 3.99 | 3.87 |
| **The closed port, and no second survey of the trunk** | 1.65 | 0.66 | 0.53 | 1.62 | 2.16 | 1.60 |
| The surviving end also keeps the demand, and asks for keyframes at once | 1.55 | 0.23 | 0.35 | 1.53 | 2.01 | 1.60 |
| It keeps the demand, and sends the gap again | 0.51 | 0.08 | 0.17 | 0.36 | 0.75 | 0.46 |

The last row copies one round trip of the trunk's media, at most 2.2% of its bytes in these faults, where `one_copy` allows a fifth.
But if the trunk then falls idle, as after a second crash, the same copies are up to 79%. About 1 random seed in 1,000 broke the promise.
Refilling only on short trunks, and only from regions of several relays, cured four of the five seeds that we tried. No rule can cure all, since a relay cannot know
what the trunk will carry next. We kept the promise. The third row alone was not worth its code.

## What it does not help

- **A relay that hangs, or a machine that stops,** sends no ICMP. With a pause in place of the crash the figure stays at 2.7 to 4.1.
- **A sender that has moved** opens with a keyframe, and its new home asks for no other for 1.08 s. Whoever misses that one waits.
  The worst resumes stay at 1.2 to 1.55 s.

Two changes gave no gain that we could measure, and were dropped: sending tile demand without its 16 ms beat, and erasing a dead relay's last status.
