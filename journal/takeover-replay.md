# At a takeover: the live edge, or a replay of the gap

**Problem.** A gateway dies, and for about 450 ms nothing crosses its trunk. Every stream on it then has a hole. Its
successor can start at the live edge and have a keyframe asked for, or send the gap from its cache. It cannot know
exactly what the dead gateway had sent, and a packet must not cross twice.

**Both were built.** The replay sends only what reached the successor live, more than a heartbeat after the old gateway was
last heard. The live edge is `fdca76f`. Simulated: three regions of three, trunks of 20 to 70 ms with 1% loss, six senders,
24 attendees with a stage and three tiles. The busiest gateway crashes four times a run; seeds 1 to 10. The table has
the streams that froze on surviving relays, about 1,400 in each row, in ms. Quantiles are the median over the seeds.

| Attendees | Takeover | p50 | p99 | Worst | Copies |
|---|---|---|---|---|---|
| Follow the speaker | Replay | 595 | 1,203 | 1,645 | 0 |
| | Live edge | 631 | 1,439 | 1,669 | 0 |
| Ask at each switch, and page every 2 s | Replay | 607 | 1,529 | 1,612 | 0 |
| | Live edge | 662 | 1,541 | 1,718 | 0 |

**Chosen: the replay,** by less than we expected. A keyframe is usually granted at once, and then costs only the trip to the
sender. And the replay cannot cover the heartbeat of doubt, or anything when the far gateway is the one that died, so many
streams wait for a keyframe either way. A reroute and a drain need the same cache, so keeping it costs one condition.

**Where the replay made copies.** 273 entered trunks in 24 of 20,480 seeds. Those that we traced were all in split regions: the
old gateway was not dead but cut off, and had gone on sending. A link now replays nothing from before the last sign of another:

| Sign | Seed |
|---|---|
| The far side has a link with another part of this region | 8216 |
| Both ends of the old link fell silent together | 14554, 22181 |
| A part has two active links, as a split heals | 15499 |
| Relays join the part while the far region is split too. Their link may have closed before it was reported. | 6816 |

Those streams wait for a keyframe instead, which makes seed 4032 late by 0.2 s.
