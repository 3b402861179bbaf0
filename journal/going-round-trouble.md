# Trees that go round trouble

Routes followed delay alone. In `detour.yaml` a trunk fell to 1.5 Mbps and shed base layers for 20 s, beside paths with 400 Mbps free.
Attendees were frozen for 17 to 26 s each, and the lab counted that as a breach of `resume_3s`. So it did in 17 of 3,000 invented scenarios.
[Tickets](tickets.md) had made a wrong route harmless but for time, so routes were free to differ by source.

## Who decides

These were weighed on paper. Only the last was built.

| Design | Why not, or why |
|---|---|
| A troubled trunk costs more, for all | It is all or nothing. Two ways that each fit half would hand the whole load back and forth. We do use it for loss, which hurts all sources alike. |
| The viewer's side names a path in its demand | Two regions can name paths that cross, and the source then has no one tree. |
| The home lists the trunks to avoid in the source's entry | It needs letters to the home, and leases to take them back, for each source. |
| Each way advertises a bar in one order of all sources | Two numbers in an advert. Every relay gets the same tree, and a source's way depends only on those ahead of it, so there is one fixed point. |

## What we learnt

The figures are from the simulator.

- **Room for the speaker.** Any source may get the floor, so each way keeps room for one speaker of each meeting. Lots were first a hash of the whole key. With 30 meetings on two
  ways of 70 Mbps, both ways then kept room for every meeting's speaker. With a meeting's sources side by side in the order, frozen time fell from 1.56 to 0.91 s, and the asked-layer share rose from 0.965 to 0.975. Routing by delay had 1.76 s and 0.741.
- **Relays do not agree on the floor.** The speaker's tree first followed each relay's own view. A relay that only carries a source never hears another region's claim, so it kept the last speaker on
  another tree, and demand ran in a circle for good. The home now says it in the entry. A tree may depend only on what one writer states.
- **The directory does not take the detour.** Making interest follow every tree could close it into rings. Instead such demand names the meeting and the home. It first named only the meeting, and a relay on the detour
  then missed a sender's move to another region.
- **Parity outlived its media.** After the sources had left, the thin trunk went on repairing what it had dropped: 105 kB of parity for 47 kB of media, which breaks `one_copy`. A trunk now gives up its saved credit when sources leave.
- **The estimator's loss is too slow.** It took about a second to rise, and 22 s to fall on an idle trunk. Batches of 40 packets take about 0.3 s and 8 s.
- **Bursts passed for a lossy trunk.** Three batches with over a tenth lost were enough at first, and repeated reports counted twice. At 3% loss in bursts of 3 a tree moved 15 times in two minutes, and it happened once in `harborline.yaml`.
  Adding up the loss beyond a tenth, and counting each packet once, gave no such move. It was slower, 0.84 s frozen against 0.70, until batches could follow each other in 40 ms: 0.64.
- **A stuttering relay cost less than a lossy trunk that lowers layers**, so trees went through it and stalled. Each end that is unsteady now costs a whole second.

## The freeze that is left

Mean frozen seconds for one event, over 16 seeds of a short `detour.yaml`:

| | Squeeze to 1.5 Mbps | 30% loss |
|---|---|---|
| As first built | 0.63 | 0.79 |
| Bars rise at once, not at the next tick | 0.73 | 0.79 |
| With that, the old way replays what it had shed, once it is idle | 0.75 | 0.79 |
| With both, repair is not given up | 0.77 | 0.69 |
| A broken stream asks for a keyframe as it turns | 0.62 | 0.70 |
| With that, two bad batches and not three make a trunk lossy | 0.62 | 0.61 |
| It turns at once, and any hole or pause counts as broken | 0.60 | 0.63 |

Waiting one tick and not three for a hole that the old way has left took a further 7% off both, over 24 seeds, and was kept.

We had guessed that keyframes lost on the old way were the main cost. They are the outliers, of 1.2 s. Most of the time is the plain sum of noticing, turning and one keyframe.
We kept the early keyframe, only while a trunk is in trouble, since it cost a drain 7 keyframes otherwise. Two batches would let one burst move every tree.

With real processes, five seeds of `detour.yaml` were frozen for 1.38, 2.03, 1.61, 2.04 and 2.04 s, against a target of 2. The build before the last two changes above had 1.20 to 1.83 s.
We have not shown whether that difference is chance. The worst cases that we traced in the simulator waited 0.5 to 0.7 s for the estimate to fall.

## Leaving before the limit is known

The estimator checks a limit before it believes in it, which took 0.35 s. Routes can act on less, since a needless detour costs only delay.
So a trunk that loses a fifth of its media, in too many runs for bursts, now counts as flooded. Frozen seconds in the whole of `detour.yaml`, over ten simulated seeds:

| | Mean | Worst |
|---|---|---|
| Waiting for the estimate | 2.01 | 2.61 |
| A flooded trunk has room for what got through (`5363ace`) | 1.67 | 2.77 |
| It has no room at all | 1.61 | 2.29 |
| With that, steps of 16 Mbps and not 8, and holes looked for at the turn | 1.41 | 2.37 |
| With that, more runs needed where loss is usual (kept) | 1.49 | 1.97 |

**Real processes did not show this gain.** Five seeds were frozen for 1.66, 1.83, 1.15, 2.21 and 2.25 s, with the same mean as the earlier five above. One event's freeze varies by more than the gain, so five runs cannot settle it.

Streams that stayed on a flooded trunk waited behind the repair of the others, so sharing it out at once was no gain. Four runs alone moved a tree on a trunk with 3% loss in bursts.
Once its load has left, a trunk takes seconds to show that it is lossy, so a flood now counts towards that too.

What is left is keyframes that were on their way for somebody else when the trouble began. They are lost, and the next comes a second later. Holding back requests for sources that are leaving changed nothing.
Only sending again what the trunk dropped would help. The far side would first have to renounce those packets, or parity could still rebuild them.

## Against the best assignment

`TestRoutesComeNearTheBestAssignment` searches all paths and layers on 40 random rings with chords, where every trunk is thin. The search knows the true capacities. It serves 480 base layers, and so did every variant.

| | High layers, of 347 |
|---|---|
| Delay alone | 257 |
| Bars | 277 |
| Bars that keep no room for what is shed further up (kept) | 280 |
| Also counting the base layers of barred sources that stay | 285 |

The last makes a source's way depend on those behind it, which gives up the fixed point for 1.4%.
