# Journal

One page for each design decision: the problem, what was tried, and what failed. Figures here are of their day;
[the manual](../README.md#manual) has today's.

## Between relays

- [What we took from production cascades](prior-art.md)
- [Trees, demand and the directory](trees-and-demand.md)
- [Electing a trunk's gateways without terms](gateway-election.md)
- [One copy by tickets, not by timeouts](tickets.md)
- [A ration for parity](a-ration-for-parity.md)
- [When a relay dies: ask its kernel, and take the tickets back](when-a-relay-dies.md)
- [The burst of control after a gateway's death](dialling-for-a-standby.md)
- [Moving a tree that still flows](moving-a-tree.md)
- [Trees that go round trouble](going-round-trouble.md)
- [At a takeover: the live edge, or a replay of the gap](takeover-replay.md)
- [Which part of a split region goes on, and who moves](split-regions.md)
- [Links are keyed by three signed hellos](link-handshake.md)
- [Messages have tagged fields](tagged-fields.md)
- [Repairing loss on a trunk](trunk-repair.md)
- [The bandwidth estimate](bandwidth-estimate.md)
- [Thin links that show no queue](thin-links.md)
- [Policers, downloads and full trunks](policers.md)
- [The failure timeout against false alarms](failure-timeout.md)
- [Four hundred relays, and five thousand meetings](four-hundred-relays.md)

## Media to clients

- [Fan-out: slots that pull, padded runs, and parked loops](edge-fan-out.md)
- [Starting a slot: replay, wait, or stand in](edge-starting-a-slot.md)
- [After a move, ask the source's home](asking-the-home.md)
- [Layers are ranked by their pictures](ranking-layers.md)
- [Whole frames: H.264's keyframes, and keyframes that take seconds](whole-frames.md)
- [Repair on the last mile](repair-on-the-last-mile.md)
- [Answers that other stacks accept](other-stacks.md)
- [Ten more faults that people have reported of other SFUs](ten-more-reports.md)
- [VP8's colour space travels with its keyframes](colour-space.md)
- [SRTP is our own code; SDP, STUN and DTLS are pion's](own-srtp.md)
- [Sound beside video, and a floor that follows it](sound.md)
- [A backup encoder](backup-encoder.md)
- [Clients on TCP, and encoders that do not listen](tcp-and-plain-clients.md)

## Sessions and signalling

- [What a connection costs, and what its replies wait for](desk.md), [signalling as a state machine](signalling-as-state-machine.md) and [on the loop](signalling-on-the-loop.md), [expired tokens](expired-tokens.md), and [placement](placement.md)
- [Sessions: a quorum with no leader, on disks that may be old](sessions-without-a-leader.md)
- [Lost disks and late resumes, by proof](lost-disks-and-late-resumes.md)
- [Keeping a removal on every relay](rulings-on-every-relay.md), and then [on five keepers in each region](keepers-of-rulings.md)
- [Tokens from an identity provider](tokens-of-other-issuers.md)

## Clients

- [One client core for applications and for the lab](client-as-state-machine.md)
- [How a client leaves a relay and finds the next](client-failover.md), and [silence and stutter](silence-and-stutter.md)
- [Leaving a draining relay without a gap](leaving-a-draining-relay.md)
- [Failover in a browser](failover-in-a-browser.md), and [a dead relay's clients, back in half a second](back-in-half-a-second.md)
- [The browser draws on canvases](pictures-on-canvases.md)
- [Lip sync when voices and cameras change slots](lip-sync.md)
- [A page that can be trusted: the hosts' list, reloads and the head count](the-meeting-page.md)

## Operation

- [A record for each visit](a-record-for-each-visit.md)
- [Relays nudge the reporter of webhooks](nudges-for-webhooks.md)
- [The switches that a rolling restart missed](missed-switches-in-a-restart.md)
- [One socket for everybody, on a stock kernel](one-socket-for-everybody.md)
- [Changing a running cluster](changing-a-running-cluster.md)
- [Inspection asks, and keeps nothing](inspection.md)
- [Overload and bad input: what a critical reading found](overload-and-bad-input.md)
- [A first-time operator, and files that had never run](a-first-time-operator.md)

## Speed and cost

- [Where a switch waits](switch-latency.md)
- [The cost of one relay](cost-of-one-relay.md)
- [Fitting the all-hands on one machine](fitting-the-all-hands.md)
- [Relays on a busy machine](a-busy-machine.md) and [work that waits out a switch](waiting-out-a-switch.md), both since replaced
- [One schedule, and fewer visits](one-schedule.md)
- [Shedding for CPU](shedding-for-cpu.md)
- [What a switch costs to save](saving-a-switch.md)
- [The baseline](baseline.md)
- [Earlier measurements](earlier-measurements.md)

## The lab

- [Auditing the links while the run goes on](auditing-links.md)
- [What the client-side audit takes as evidence](auditing-clients.md)
- [A stricter judge](a-stricter-judge.md)
- [Packets that the lab's kernel reorders](packets-that-the-kernel-reorders.md)
- [The lab's client beside Chromium](client-beside-chromium.md)
- [Policers, CPU quotas and a real LAN](quotas-and-a-real-lan.md)
- [Keeping the shaper on time](shaper-timing.md)
- [Each lab client runs on its own clock](crowd-on-its-own-clock.md)
- [One loop to a core](one-loop-to-a-core.md)
- [One lab on many hosts](lab-across-hosts.md)
- [Every run on many hosts](runs-on-many-hosts.md)

## Finding faults

- [A simulator made of the lab's own parts](simulator.md)
- [The fault matrix](fault-matrix.md)
- [The seeds that still failed](the-last-seeds.md)
- [The known pitfalls: where each is handled, and what shows it](pitfalls.md)
- [An independent check](independent-check.md), [a third](third-check.md) and [a fourth](fourth-check.md)
- [Are the tests still as strict?](review-of-tests.md)
