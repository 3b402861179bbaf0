# Electing a trunk's gateways without terms

**Problem.** A trunk must have one active link, through crashes, pauses, one-way cuts, split regions and
relays that come back with an empty disk. Takeover has about 400 ms of a 1 s budget.

**Options.** These were compared on paper; only the third was built.

1. *Claims with terms*, the starting design: a claim goes to every far relay, which answers with the highest
   term it knows. It costs a round trip after detection (up to 174 ms on our trunks), needs a rule for terms
   that an empty disk forgets, and talks to all 25 far relays.
2. *One side decides*, and the other grants. Also a round trip, and a split on either side needs its own case.
3. *Matching offers.* Both sides see the same standby links and rank them by the same rule. Each end of the
   best pair offers on its own, so takeover costs one one-way delay. Nothing is stored.

**What makes the third safe.** An offer is withdrawn only by closing the link, and a relay offers only while
no other of its part does. So a second link needs both ends of the first to be closed or cut off. Closing
also resets all state on the link, which removed a class of bugs that we found while designing: with a
plain "withdraw" message, demand from one activation could land in the next and stay for ever.

**The lease needs no echo.** The design had a gateway send only while its peer echoed a recent heartbeat.
A deaf end ends its link and so falls silent, which ends the other side one lease later. Silence alone is
enough, and it does not misfire on a trunk with a deep queue, where an echo can be a second late.

**Traps that shaped the rule.**

- Comparing far parts by (size, lowest name) alone evicts a healthy incumbent after any crash next door,
  because two far relays report the new size a moment apart. Two links count as being to different parts only
  if neither far end lists the other.
- A relay that has just started looks like a split-off part, and in a region of two it can outrank the
  incumbent. It stays off the trunks until it has met its region, or for 300 ms.
- When a cut heals, better-ranked links keep appearing, and pure ranking would withdraw offer after offer.
  An offer from the side with the lower region name outranks rank.
- The other side's offer must outrank rank too. It was withdrawn for a better-ranked link while the leader's offer on the
  same link was on its way, and the close took both.
- When a split heals, the two ends of a trunk learn of it at different moments. Each saw two far parts, turned one away, and closed the
  link that the other had kept. Now no part is turned away for a tick and a round trip after either end has grown. In 400 runs chosen for
  their flapping, ends of trunks taken after the healing fell from 1,874 to 1,028. Holding offers back until the merged relays had reported saved only 19 more, and was dropped.
- Choosing between two active links by rank can close the one that has all the clients. So each link reports how many relays it
  joined before the merge, which is the same number at both ends.
- The three packets of a close can fall in one burst of loss (seed 209358), and the far gateway then sends beside the next link.
  A withdrawn offer's close is repeated after 4, 12 and 28 ms.
