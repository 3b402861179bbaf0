# Journal

One page for each design decision: the problem, what was tried, and what failed. Pages and their figures are of their day.
[The manual](../README.md#manual) describes today's product. A line marked **Overturned** names what replaced that decision.

## Between relays

| Page | What it decided |
|---|---|
| [Prior art](prior-art.md) | One link for each trunk, elected before media flows. No central controller, standby tree or QUIC. |
| [Trees and demand](trees-and-demand.md) | Demand can name "whoever speaks", so a switch needs no message upstream. **Overturned in part:** tickets now guard a change of parent. |
| [Electing gateways](gateway-election.md) | Both ends rank their idle links by one rule, so an election needs no terms and no round trip. |
| [Tickets](tickets.md) | Each packet has one ticket for each region. One copy then holds by proof, and not by timeouts. |
| [Moving a tree](moving-a-tree.md) | Empty the old way before asking the new. **Overturned** by tickets. |
| [Replay at a takeover](takeover-replay.md) | A new gateway replays the gap that its clock says is safe. **Overturned** by tickets. |
| [When a relay dies](when-a-relay-dies.md) | "Port unreachable" shows a crash at once, and gives back the tickets of what was never read. **Overturned in part:** the refill that it rejected is back, paid for. |
| [Refilling a gap](refilling-a-gap.md) | Demand follows the heir's offer, and what crossed to a dead gateway crosses again, paid for beforehand. |
| [A gateway that hangs](a-gateway-that-hangs.md) | The heir learns how late a gateway answers, and takes its trunks before its links end. |
| [A full gateway](a-full-gateway.md) | One loop carries 400 Mbps each way, once parity is thinned and old frames are let go. |
| [The failure timeout](failure-timeout.md) | 400 ms of silence ends a link. **Overturned in part:** tickets replaced its fence against a stalled gateway. |
| [Dialling for a standby](dialling-for-a-standby.md) | Only the best two relays dial after a gateway's death. The burst of control was the whole region dialling. |
| [Going round trouble](going-round-trouble.md) | A full trunk advertises a cut-off in one order of all sources, so every relay finds the same detours. |
| [Split regions](split-regions.md) | The part that reaches most gets the trunks, and the others' clients move there. |
| [The link handshake](link-handshake.md) | Three hellos that need no state on disk. Noise later added forward secrecy. |
| [Tagged fields](tagged-fields.md) | Messages use the wire format of Protocol Buffers, so relays can be upgraded one by one. |
| [Repair on a trunk](trunk-repair.md) | Sliding-window parity and no resends, with the speaker's keyframes first. |
| [A ration for parity](a-ration-for-parity.md) | One bucket, filled by media and by losses, bounds all parity. |
| [Four hundred relays](four-hundred-relays.md) | A relay hears only of meetings that it serves or carries, and finds their regions by a search. |

## Congestion

| Page | What it decided |
|---|---|
| [The bandwidth estimate](bandwidth-estimate.md) | Fall in one step to the measured rate of arrivals, and rise only on a probe. **Overturned in part:** three controllers replaced its detectors. |
| [Thin links](thin-links.md) | A faint sign paces the link and orders a probe. Only strong evidence sheds a layer. **Overturned in part:** three controllers replaced its detectors. |
| [Policers and downloads](policers.md) | Loss alone lowers nobody. A probe tells a rate limit from random loss. **Overturned in part:** three controllers replaced its detectors. |
| [Three controllers](three-controllers.md) | One test of delay and one reading of a probe replace the detectors of the pages above. Beside a download, only base layers are sent. |

## Media to clients

| Page | What it decided |
|---|---|
| [Fan-out](edge-fan-out.md) | A slot is a position in a shared cache, and packets are padded so that many share a send. |
| [Starting a slot](edge-starting-a-slot.md) | Replay from the cache when that beats a new keyframe, and let the base layer stand in. |
| [Asking the home](asking-the-home.md) | After a client moves, the sender's relay says which sources and packets are new. |
| [Ranking layers](ranking-layers.md) | Start in the offer's order, and correct it by the sizes of the pictures. |
| [Whole frames](whole-frames.md) | The sender's relay frames H.264, and a large keyframe expires as a whole. |
| [Repair on the last mile](repair-on-the-last-mile.md) | Resend on transport-wide feedback, and send sound twice. **Overturned in part:** keyframe requests now can go over the WebSocket. |
| [Thin and lossy lines, second round](thin-and-lossy-lines.md) | Thin streams by temporal layers, ask for keyframes by message, open with base layers, and play later on lossy lines. |
| [Other stacks](other-stacks.md) | Accept GStreamer's offers, keep some unwanted sections inactive, and carry rotation. |
| [Ten more reports](ten-more-reports.md) | The sender's relay mends wrong markers, large packets and new SSRCs, and refuses B-frames. |
| [Colour space](colour-space.md) | VP8's colour space travels behind the payload of its keyframes. |
| [Our own SRTP](own-srtp.md) | SRTP is ours, for speed. SDP, STUN and DTLS are pion's. |
| [Sound](sound.md) | Relays ask for all microphones beforehand, and silence is held at the sender's. **Overturned in part:** sound now shares video's sends. |
| [A backup encoder](backup-encoder.md) | A second WHIP encoder stands in for the first, since WHIP cannot move one. |
| [TCP and plain clients](tcp-and-plain-clients.md) | A slow TCP viewer skips whole frames. Encoders are asked for a keyframe every second. |

## Sessions and signalling

| Page | What it decided |
|---|---|
| [Sessions without a leader](sessions-without-a-leader.md) | Each session is a Paxos register on up to five relays, none of which trusts its disk after a start. |
| [Lost disks and late resumes](lost-disks-and-late-resumes.md) | Only a resume with media may displace another. A record that too few vouch for can only end. |
| [Expired tokens](expired-tokens.md) | The relay keeps dating the resume token, and that stands in for an expired entry token. |
| [What a connection costs](desk.md) | An answer never waits for a disk. **Overturned in part:** a connection no longer has a goroutine. |
| [Signalling as a state machine](signalling-as-state-machine.md) | The simulator runs the real signalling. **Overturned in part:** the next page replaced its driver. |
| [Signalling on the loop](signalling-on-the-loop.md) | WebSockets are read on the relay's own loop, so they cannot starve media. |
| [Placement](placement.md) | Relays advise clients where to go, and never refuse them for balance. |
| [Rulings on every relay](rulings-on-every-relay.md) | Every relay keeps every removal. **Overturned** by the next page. |
| [Keepers of rulings](keepers-of-rulings.md) | Five relays of each region keep a meeting's rulings, and others fetch them. |
| [Other issuers' tokens](tokens-of-other-issuers.md) | A join waits for an unknown key without blocking the loop, and old keys outlast a provider's outage. |

## Clients

| Page | What it decided |
|---|---|
| [One client core](client-as-state-machine.md) | Applications, the lab and the simulator run the same state machine. |
| [Failover](client-failover.md) | Dial relays in a stagger, and join only the first that answers. **Overturned in part** by the next page. |
| [Silence and stutter](silence-and-stutter.md) | Silence starts a search and ends nothing. A relay that stutters notices that itself. |
| [Leaving a draining relay](leaving-a-draining-relay.md) | The old relay plays each stream up to its next keyframe, and the new one starts there. |
| [Failover in a browser](failover-in-a-browser.md) | Arriving media counts as a sign of life. **Overturned in part:** there is now a spare connection. |
| [Back in half a second](back-in-half-a-second.md) | A spare WebSocket, deflated SDP, and one keyframe for all who move. |
| [Pictures on canvases](pictures-on-canvases.md) | A frame is drawn only when its source is certain. |
| [Lip sync](lip-sync.md) | The relay dates sound by its picture, and the browser holds back whichever is early. |
| [The meeting page](the-meeting-page.md) | The page keeps no list of its own, and a reload joins anew. |

## Operation

| Page | What it decided |
|---|---|
| [Changing a running cluster](changing-a-running-cluster.md) | Links translate relays' numbers, sessions are copied to a new cell, and keys change in place. |
| [Inspection](inspection.md) | The API asks all relays over the backbone, and keeps nothing. **Overturned in part:** webhooks no longer poll. |
| [Nudges for webhooks](nudges-for-webhooks.md) | A relay says "ask me" when its meetings have changed. |
| [A record for each visit](a-record-for-each-visit.md) | It lives in the relay's memory, and the client's next relay claims it. |
| [Missed switches in a restart](missed-switches-in-a-restart.md) | They were two false notices of the relays. Both now wait half a second. |
| [One socket for everybody](one-socket-for-everybody.md) | A fresh socket takes over from one that dead peers have filled. |
| [Overload and bad input](overload-and-bad-input.md) | Everything that one client can cause has a limit, and joins are refused at 80% load. |
| [A first-time operator](a-first-time-operator.md) | What a trial from the README alone found, and its fixes. |

## Speed and cost

| Page | What it decided |
|---|---|
| [Where a switch waits](switch-latency.md) | Fetch the speaker ahead, replay from the cache, and do not pace a keyframe. |
| [The cost of one relay](cost-of-one-relay.md) | The kernel's send path is most of it. A confirmed RTX is followed by the packet itself. |
| [Fitting the all-hands](fitting-the-all-hands.md) | Padded runs, and separate cores for the crowd. Lateness must not make more work. |
| [A busy machine](a-busy-machine.md) | Gather saves when pressed. **Overturned** by one schedule, and by shedding. |
| [Waiting out a switch](waiting-out-a-switch.md) | Put saves and garbage collection off. **Overturned** by the same. |
| [One schedule](one-schedule.md) | Links, media and saves share one loop, and viewers are visited less often. |
| [The burst at a switch](the-burst-at-a-switch.md) | No part is large, so cut several and order the rest: news first, by a bell, then stages, then tiles. |
| [Shedding for CPU](shedding-for-cpu.md) | CPU is one more link. Pictures are lowered a few viewers at a time, and stopped only under a quota. |
| [Saving a switch](saving-a-switch.md) | Write to a bare majority first, from the relay's loop. |
| [The baseline](baseline.md) | The build against which later ones are timed, with its runs. |
| [Earlier measurements](earlier-measurements.md) | No decision: tables that the manual no longer has. |

## The lab

| Page | What it decided |
|---|---|
| [Auditing links](auditing-links.md) | Judge during the run, by the frames that senders really sent. |
| [Auditing clients](auditing-clients.md) | An excuse needs evidence that does not come from the relay. |
| [A stricter judge](a-stricter-judge.md) | Planted bugs passed, so each excuse was narrowed to its reason. |
| [Packets that the kernel reorders](packets-that-the-kernel-reorders.md) | The kernel's timestamps give the relay's true order. |
| [Beside Chromium](client-beside-chromium.md) | The Go client repairs loss as Chromium does, and no better. |
| [Quotas and a real LAN](quotas-and-a-real-lan.md) | A policer is a token bucket, and a CPU quota is SIGSTOP by the process's CPU clock. |
| [The shaper's timing](shaper-timing.md) | Wake for each packet, at a raised priority. |
| [A crowd on its own clock](crowd-on-its-own-clock.md) | Sweep sockets, and replay at the kernel's timestamps. **Overturned in part** by the next page. |
| [One loop to a core](one-loop-to-a-core.md) | Each loop of the crowd has a core, and does urgent work first. |
| [The crowd's floor](the-crowds-floor.md) | The crowd could not be halved. When it is behind, it serves losses and due reports first. |
| [One lab on many hosts](lab-across-hosts.md) | Shapers carry packets between hosts by TCP, on the first host's clock. |
| [Runs on many hosts](runs-on-many-hosts.md) | No decision: every such run. |

## Finding faults

| Page | What it holds |
|---|---|
| [The simulator](simulator.md) | Why it is made of the lab's own parts, and the faults that it found. |
| [The fault matrix](fault-matrix.md) | A real run for each kind of fault, and what those found. |
| [The last seeds](the-last-seeds.md) | The causes of the random scenarios that still failed. |
| [Pitfalls](pitfalls.md) | What relays commonly get wrong, and the test for each. |
| [Two independent checks](independent-check.md), [a third](third-check.md), [a fourth](fourth-check.md) and [a fifth](fifth-check.md) | The promises, checked by recorders that share no code with the lab. |
| [A review of the tests](review-of-tests.md) | Whether changed tests are as strict as before. |
