# A packet enters a region twice after its gateway has died

**Found by.** The review of the release at cb3363e.

**How it showed.** Only by reading, at first: [the refill](refilling-a-gap.md) judged what a dead gateway had read by a measured round trip, and 2,200 seeded runs found no breach.
We then gave each pair of relays paths of unequal delay, with one round trip for all. The way to the gateway was 30 ms, and so was the way back from its heir. The other two were 70 ms.
In 4 of 6 deaths, packets that the gateway had read crossed again.

**Cause.** The gap is bounded by the way there on the dead link plus the way back on the next. No round trip measures that sum.

**Fix.** The refill is gone. What has crossed a trunk never crosses it again, and its streams go on from keyframes.

We looked for a part of it that could be proved. Comparing the three relays' clocks would give that sum, but only as of a round trip before the death, and a route can shorten meanwhile.
A poll of the region would show what the gateway had passed on, but not what it had read.

This also ends the sightings of one packet at a restarted gateway's address and then at its heir. Those were refills too.

**Tests.** `TestNothingThatADeadGatewayHasReadCrossesAgainOnPathsOfUnequalDelay`. The cascade's test world now counts a copy that meets a dead relay too. The two checks of the refill itself went with it.

**Cost.** When a gateway's process dies, each stream that it received from a trunk needs a keyframe, and waits up to a second if one was asked for lately.
The refill had taken a gateway's crash from 0.95 to 0.31 frozen seconds in the simulator, together with a quicker takeover, which stays. An older relay still refills until it is upgraded.
