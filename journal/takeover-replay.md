# At a takeover: the live edge, or a replay of the gap

[Tickets](tickets.md) have since replaced this design.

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

## Two round trips that a takeover wasted

`base_last` allows a second without a base layer, and on long trunks a takeover used nearly all of it. To find the waste we judged withholding over 800 ms
instead, on seeds 300,001 to 303,000, and traced what then failed.

- **The route vanished for a round trip.** When the far gateway died, its successor's adverts came only once the new link was active. Meanwhile the near side had no way
  there, and withdrew its interest and demand. Seeds 212693, 218517 and 215859 failed so at `701dc2e`.
- **A new gateway held demand until it had the source's entry,** which it first had to ask for across the trunk. The first demand now names the home.

| Adverts | Seeds that failed |
|---|---|
| Only on the active link, as before | 2, and in 10 a packet reached a relay twice |
| On every standby link too | 8. Standby links are not paced, and overflowed thin trunks in 4 or 5. |
| The same, with old adverts put off for 1 s | 8. We had guessed that the far side knew them, but a relay that has restarted knows none. |
| **A region's own, with its offer** | 4, and in 6 a packet reached a relay twice |

These counts are too small to rank the first and the last, and any change of packets deals the seeds anew. The last was chosen because the two directed tests in
`cascade/takeover_test.go` show each round trip gone. Its four failures had other causes: two of congestion and two of split regions.

The simulator's mutant without loop guards had relied on that round trip of stale routes, and no longer looped in `ring.yaml`. The scenario gained a trunk that comes back
slower, on which the mutant loops with each of ten seeds.
