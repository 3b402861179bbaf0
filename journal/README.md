# Journal

One page for each design decision: the problem, what was tried, and what failed.

- [What the client-side audit takes as evidence](auditing-clients.md)
- [Auditing the links while the run goes on](auditing-links.md)
- [The bandwidth estimate](bandwidth-estimate.md)
- [The baseline that is not yet tagged](baseline.md)
- [Changing a running cluster](changing-a-running-cluster.md)
- [One client core for applications and for the lab](client-as-state-machine.md)
- [How a client leaves a relay and finds the next](client-failover.md)
- [The cost of one relay](cost-of-one-relay.md)
- [Each lab client runs on its own clock](crowd-on-its-own-clock.md)
- [One loop to a core](one-loop-to-a-core.md)
- [What a connection costs, and what its replies wait for](desk.md)
- [Fan-out: slots that pull, padded runs, and parked loops](edge-fan-out.md)
- [Starting a slot: replay, wait, or stand in](edge-starting-a-slot.md)
- [Failover in a browser](failover-in-a-browser.md)
- [The fault matrix](fault-matrix.md)
- [A first-time operator, and files that had never run](a-first-time-operator.md)
- [Fitting the all-hands on one machine](fitting-the-all-hands.md)
- [Four hundred relays, and five thousand meetings](four-hundred-relays.md)
- [Electing a trunk's gateways without terms](gateway-election.md)
- [An independent check](independent-check.md)
- [Inspection asks, and keeps nothing](inspection.md)
- [Leaving a draining relay without a gap](leaving-a-draining-relay.md)
- [Overload and bad input: what a critical reading found](overload-and-bad-input.md)
- [SRTP is our own code; SDP, STUN and DTLS are pion's](own-srtp.md)
- [The browser draws on canvases](pictures-on-canvases.md)
- [The known pitfalls: where each is handled, and what shows it](pitfalls.md)
- [What we took from production cascades](prior-art.md)
- [Keeping a removal on every relay](rulings-on-every-relay.md)
- [Sessions: a quorum with no leader, on disks that may be old](sessions-without-a-leader.md)
- [Keeping the shaper on time](shaper-timing.md)
- [A simulator made of the lab's own parts](simulator.md)
- [Sound beside video, and a floor that follows it](sound.md)
- [Where a switch waits](switch-latency.md)
- [Clients on TCP, and encoders that do not listen](tcp-and-plain-clients.md)
- [Trees, demand and the directory](trees-and-demand.md)
- [Repairing loss on a trunk](trunk-repair.md)
