# Journal

One page for each design decision: the problem, what was tried, and what failed. Pages and their figures are of their day.
[The manual](../README.md#manual) describes today's product. A line marked **Overturned** names what replaced that decision.

## Between relays

| Page | What it decided |
|---|---|
| [Rules in detail](rules-in-detail.md) | The finer rules of each page of the manual. |
| [Other products](other-products.md) | The sources of the README's table of Teams, Zoom and LiveKit. |
| [Prior art](prior-art.md) | One link for each trunk, elected before media flows. No central controller, standby tree or QUIC. |
| [Trees and demand](trees-and-demand.md) | Demand can name "whoever speaks", so a switch needs no message upstream. **Overturned in part:** tickets now guard a change of parent. |
| [Electing gateways](gateway-election.md) | Both ends rank their idle links by one rule, so an election needs no terms and no round trip. |
| [Leaving a region, and going home](leaving-a-region-and-going-home.md) | Three silent dials give a region up. Clients try it again by themselves. [The next can fill up](bug-a-silent-region-fills-the-next.md). |
| [Survivors](survivors.md) | The dead are on no side. Where death is silent, clients show whether there is another side. A hello names relays beyond its rack. |
| [Tickets](tickets.md) | Each packet has one ticket for each region. One copy then holds by proof, and not by timeouts. |
| [Moving a tree](moving-a-tree.md) | Empty the old way before asking the new. **Overturned** by tickets. |
| [Replay at a takeover](takeover-replay.md) | A new gateway replays the gap that its clock says is safe. **Overturned** by tickets. |
| [A rush of resumes](a-rush-of-resumes.md) | Senders go first, and a large relay's joins must not wait for the media of those who came earlier. |
| [Tickets that follow](tickets-that-follow.md) | After an outage a cached keyframe's tickets are sent after it. The figures of large outages. [A slow line can still be late](bug-a-slow-line-leaves-a-silent-region.md). |
| [When a relay dies](when-a-relay-dies.md) | "Port unreachable" shows a crash at once, and gives back the tickets of what was never read. |
| [Refilling a gap](refilling-a-gap.md) | Demand follows the heir's offer, and what crossed to a dead gateway crosses again, paid for beforehand. **Overturned in part:** [the refill was not safe](bug-refill-enters-twice.md). |
| [Waits for the keyframe gate](waits-for-the-gate.md) | A lost ticket is announced, so stages borrow a lower layer at once. Why there is still no refill. |
| [A gateway that hangs](a-gateway-that-hangs.md) | The heir learns how late a gateway answers, and takes its trunks before its links end. |
| [A full gateway](a-full-gateway.md) | One loop carries 400 Mbps each way, once parity is thinned and old frames are let go. |
| [The failure timeout](failure-timeout.md) | 400 ms of silence ends a link. **Overturned in part:** tickets replaced its fence against a stalled gateway. |
| [Dialling for a standby](dialling-for-a-standby.md) | Only the best two relays dial after a gateway's death. The burst of control was the whole region dialling. |
| [Going round trouble](going-round-trouble.md) | A full trunk advertises a cut-off in one order of all sources, so every relay finds the same detours. |
| [Split regions](split-regions.md) | The part that reaches most gets the trunks, and the others' clients move there. |
| [Grey relays, and gateways in zones](grey-relays.md) | Neighbours compare a link with their others, and a relay judges only itself by their votes. |
| [A trunk with heavy random loss](a-trunk-with-heavy-random-loss.md) | The train that clears a doubt measures the random loss, and only more than that raises the next. |
| [The link handshake](link-handshake.md) | Three hellos that need no state on disk. Noise later added forward secrecy. |
| [Tagged fields](tagged-fields.md) | Messages use the wire format of Protocol Buffers, so relays can be upgraded one by one. |
| [Repair on a trunk](trunk-repair.md) | Sliding-window parity and no resends, with the speaker's keyframes first. |
| [A ration for parity](a-ration-for-parity.md) | One bucket, filled by media and by losses, bounds all parity. |
| [Four hundred relays](four-hundred-relays.md) | A relay hears only of meetings that it serves or carries, and finds their regions by a search. |
| [A thousand relays](a-thousand-relays.md) | A region shares one pace for clocks, a host states which hands it wants, and one link fills a region. Webhooks still ask all. |

## Congestion

| Page | What it decided |
|---|---|
| [The bandwidth estimate](bandwidth-estimate.md) | Fall in one step to the measured rate of arrivals, and rise only on a probe. **Overturned in part:** three controllers replaced its detectors. |
| [Thin links](thin-links.md) | A faint sign paces the link and orders a probe. Only strong evidence sheds a layer. **Overturned in part:** three controllers replaced its detectors. |
| [Policers and downloads](policers.md) | Loss alone lowers nobody. A probe tells a rate limit from random loss. **Overturned in part:** three controllers replaced its detectors. |
| [Three controllers](three-controllers.md) | One test of delay and one reading of a probe replace the detectors of the pages above. Beside a download, only base layers are sent. |
| [Office relays](office-relays.md) | Only media moves into an office. Its relay links to every near one, and gets a meeting only against their passes. |
| [Shared lines](shared-lines.md) | One relay rations all of a region's viewers at an address, from their pooled reports. The estimator has one state. |
| [A shared policer](a-shared-policer.md) | An office is rationed at the policer that its first viewer has measured, and bursts check that. No detector could go. **Overturned in part:** four have since become one. |
| [Neighbours on a roomy line](neighbours-on-a-roomy-line.md) | A viewer that meets others' packets paces its replays and trains for them, with no ration. |
| [One sign of a download](one-sign-of-a-download.md) | A controller for each kind of link reads one meter. One test of losses replaces four detectors. |
| [Phones on a busy relay](phones-on-a-busy-relay.md) | Thin lines are flushed first, and their frames are spaced evenly around keyframes. |
| [Transient queues](transient-queues.md) | Viewers wait for each other long before their line is full, so it is rationed before it overflows. |

## Media to clients

| Page | What it decided |
|---|---|
| [Failover by named states](failover-by-named-states.md) | Both clients have the same states and replay the same transcripts, which showed six faults. |
| [Paths that fail late](paths-that-fail-late.md) | ICE responses are as large as media, and a client narrows its candidates when only checks pass. Quiet clients are asked for consent. |
| [Addresses and tunnels](addresses-and-tunnels.md) | A relay watches its host's addresses and its own names. It sends singly through a device with no checksum offload. |
| [Serving the page](serving-the-page.md) | The relay bundles the page at its first request, and checks the token on the same connection. |
| [Field trials](field-trials.md) | The README, HTTP/2 and upgrades hold in real browsers. A dead relay costs no client its UDP, and a Go join waits out a fetch of keys. |
| [Fan-out](edge-fan-out.md) | A slot is a position in a shared cache, and packets are padded so that many share a send. |
| [One send loop](one-send-loop.md) | Five loops became priorities and rates in one. Of the rules that were turned off, only one proved idle, so the source is hardly shorter. |
| [The field's own words](the-fields-own-words.md) | One rename by declarations. Names that users see stay. |
| [The steady path](the-steady-path.md) | Most frames leave whole, and plain loads replace the prefetch. The kernel and the cipher are most of what is left. |
| [Delay only when busy](delay-only-when-busy.md) | A relay pairs frames and pads more by how much its loops are awake, and not by its clients. |
| [Splitting the edge](splitting-the-edge.md) | Publishing, subscribing, sound and notices are packages of their own, and 419 runs prove that no packet changed. |
| [Splitting three nodes](splitting-three-nodes.md) | The quorum, the mesh and the cascade are made of parts that name what they use. |
| [Large keyframes](large-keyframes.md) | They are spaced by their size, and newcomers play the base layer meanwhile. |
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
| [TURN over TLS on the HTTPS port](built-in-turn.md) | An allocation is a pipe to the media port. Browsers add it after a block. |

## Sessions and signalling

| Page | What it decided |
|---|---|
| [Sessions without a leader](sessions-without-a-leader.md) | Each session is a Paxos register on up to five relays, none of which trusts its disk after a start. |
| [Lost disks and late resumes](lost-disks-and-late-resumes.md) | Only a resume with media may displace another. A record that too few vouch for can only end. |
| [Only a known end stops a connected session](only-an-end-ends-a-session.md) | An end leaves a bit, and records lie dormant in a cut. With neither, a client restates its session. |
| [An end is decided once](decided-ends.md) | Its bit is set only after a majority has the tombstone, and then spreads to every relay. |
| [Zones and stand-ins](zones-and-stand-ins.md) | Cells and keepers are spread over zones. Running relays stand in for a cell that is out of reach, on either side of a cut. |
| [Expired tokens](expired-tokens.md) | The relay keeps dating the resume token, and that stands in for an expired entry token. |
| [What a connection costs](desk.md) | An answer never waits for a disk. **Overturned in part:** a connection no longer has a goroutine. |
| [Signalling as a state machine](signalling-as-state-machine.md) | The simulator runs the real signalling. **Overturned in part:** the next page replaced its driver. |
| [Signalling on the loop](signalling-on-the-loop.md) | WebSockets are read on the relay's own loop, so they cannot starve media. |
| [Placement](placement.md) | Relays advise clients where to go, and never refuse them for balance. |
| [Rulings on every relay](rulings-on-every-relay.md) | Every relay keeps every removal. **Overturned** by the next page. |
| [Keepers of rulings](keepers-of-rulings.md) | Five relays of each region keep a meeting's rulings, and others fetch them. |
| [Versions from the caller](versions-from-the-caller.md) | Hosts, the API and tokens say what they saw, so clocks only break ties between strangers. |
| [Pins as registers](pins-as-registers.md) | The ledger keeps a pin, and the cascade only holds the floor. A spotlight follows its speaker. |
| [Scenes](scenes.md) | A scene widens the pin. Each viewer's relay withholds what is off air, and a recording keeps each face as it was sent. |
| [A backstage](a-backstage.md) | A rehearsal travels as another meeting, so no cache or stale relay can leak it. The page, not a relay, keeps a sign-in's state. |
| [Organisers and cuts](organisers-and-cuts.md) | An organiser's events are rulings in a folder. A cut is whole windows, and relays serve recordings under a lease. |
| [Copies of a recording](copies-of-a-recording.md) | Each copy takes what it lacks from the others, so one merge fills gaps, replaces recorders and repairs disks. |
| [Other issuers' tokens](tokens-of-other-issuers.md) | A join waits for an unknown key without blocking the loop, and old keys outlast a provider's outage. |
- [Holds, the three replies, and the tiebreaker](holds.md)
- [The tests that were rewritten when decisions came to need most voters](tests-of-decisions.md)
- [An independent reading of the rewritten tests](reading-the-rewritten-tests.md)

## Clients

| Page | What it decided |
|---|---|
| [Who may see what](who-may-see-what.md) | Guests, published recordings, and an ending that spares invitations. |
| [One client core](client-as-state-machine.md) | Applications, the lab and the simulator run the same state machine. |
| [Failover](client-failover.md) | Dial relays in a stagger, and join only the first that answers. **Overturned in part** by the next page. |
| [Leaving a slow relay](leaving-a-slow-relay.md) | One health value ranks a region's relays. Neighbours call a sick one's clients, which follow only if their own ping is late. |
| [Silence and stutter](silence-and-stutter.md) | Silence starts a search and ends nothing. A relay that stutters notices that itself. |
| [Leaving a draining relay](leaving-a-draining-relay.md) | The old relay plays each stream up to its next keyframe, and the new one starts there. |
| [Failover in a browser](failover-in-a-browser.md) | Arriving media counts as a sign of life. **Overturned in part:** there is now a spare connection. |
| [Back in half a second](back-in-half-a-second.md) | A spare WebSocket, deflated SDP, and one keyframe for all who move. |
| [What browsers get](what-browsers-get.md) | Sharper slides, quicker joins and switches, a paused high layer, and a starved camera that keeps 640 pixels. |
| [Pictures on canvases](pictures-on-canvases.md) | A frame is drawn only when its source is certain. |
| [Are we ready?](are-we-ready.md) | A test joins an empty meeting of its own, and its result is stored like a visit. |
| [Languages](languages.md) | The token names an interpreter's language. Their entries have a message of their own, so an earlier relay never plays them to everybody. |
| [iPhones, with no iPhone](iphones.md) | Media elements are made in the tap on Join, and borrowed by each connection. |
| [Live over HTTPS](live-over-https.md) | The same RTP goes on the session's WebSocket, and the tunnel measures its own line. |
| [Lip sync](lip-sync.md) | The relay dates sound by its picture, and the browser holds back whichever is early. |
| [The meeting page](the-meeting-page.md) | The page keeps no list of its own, and a reload joins anew. **Overturned in part** by the next page. |
| [Seats and reloads](seats-and-reloads.md) | A speaker who sends nothing has a directory entry. A reload ends the session that it could not leave. |
| [A page without its relay](a-page-without-its-relay.md) | A service worker keeps one whole load, and the network comes first. Most missing features have a simpler stand-in. |

## Operation

| Page | What it decided |
|---|---|
| [Following the manual](following-the-manual.md) | Two walks open the manual. Following them on real processes found eight things to mend. |
| [A Raft log that trusts no disk](an-agreed-log.md) | A voter recovers from the others under a new incarnation. Snapshots spread by gossip. |
| [Joining and leaving](joining-and-leaving.md) | The log holds only the difference from the file. A leaver hands on its last copies of sessions. |
| [Changing a running cluster](changing-a-running-cluster.md) | Links translate relays' numbers, sessions are copied to a new cell, and keys change in place. |
| [A feed out](a-feed-out.md) | A canvas in Go stands between each picture's decoder and one encoder, so no change of scene breaks the output. |
| [A studio's feed](a-studios-feed.md) | A command ends RTMP and SRT, and ffmpeg makes three layers of H.264, since VP8 costs three times as much. |
| [Playing and exporting a recording](playing-a-recording.md) | WebCodecs follows the clock of one sound track, which relays mix only where voices overlap. |
| [Inspection](inspection.md) | The API asks all relays over the backbone, and keeps nothing. **Overturned in part:** webhooks no longer poll. |
| [Nudges for webhooks](nudges-for-webhooks.md) | A relay says "ask me" when its meetings have changed. **Overturned.** |
| [Activity](activity.md) | Questions, polls, chat and captions are streams that every relay folds. Keepers confirm, and a lot draws who writes an anonymous question. |
| [The gate](the-gate.md) | A relay that is out of touch takes no post or vote, and clients keep them waiting. It replaces the census, and the carrying of posts. |
| [Committing decisions](committing-decisions.md) | Raft commits each ruling before it takes effect, and the ledger stores it. A request counts in one term, and a lost entry cost more than batching saved. |
| [Fencing a dead voter](fencing-a-dead-voter.md) | The living void its incarnation, so that one of them can restart. Only a closed port sets that off, since silence would trade one stall for another. A voter that stops in order leaves a will instead. |
| [Recordings under the log](recordings-under-the-log.md) | Notes are judged by the history of rulings. The tests that changed. |
| [Streams](streams.md) | Append-only, with one writer, fetched by cursor behind media. |
| [Facts for webhooks](facts-for-webhooks.md) | Each relay saves what happened on it, and the reporter folds that into events. |
| [Waiting for every relay](waiting-for-every-relay.md) | A short cut delays webhook events, and changes none. |
| [Who had a bad time](reports.md) | The ranking reads open records. The report folds streams of each relay's sums and connections. |
| [The visits of a dead relay](visits-of-a-dead-relay.md) | Each process lists the records that it owes, and one relay writes those of the dead. |
| [What the console told wrongly](what-the-console-told-wrongly.md) | Aim, search, silence, loss, age, and who never got media. |
| [A record for each visit](a-record-for-each-visit.md) | It lives in the relay's memory, and the client's next relay claims it. |
| [Missed switches in a restart](missed-switches-in-a-restart.md) | They were two false notices of the relays. Both now wait half a second. |
| [One socket for everybody](one-socket-for-everybody.md) | A fresh socket takes over from one that dead peers have filled. |
| [Overload and bad input](overload-and-bad-input.md) | Everything that one client can cause has a limit, and joins are refused at 80% load. |
| [Switches that are off by default](switches.md) | Why, for those that have no other page. |
| [A first-time operator](a-first-time-operator.md) | What a trial from the README alone found, and its fixes. |
| [One rule for every store](one-rule-for-every-store.md) | Each store says once whether it is caught up, saves and has handed over. Readiness, `status` and leaves read that. |
| [The newest list of members wins](the-newest-list-of-members-wins.md) | Why a restore does not outrank a later volume's list. |
| [What a copy seeks](what-a-copy-seeks.md) | A poorer copy knows what a better one has, and is not whole without it. |
| [A speaker with no camera](a-speaker-with-no-camera.md) | The stage gets a black picture that carries the name. A recording begins with a new keyframe. |
| [Copying a recording's past](copying-a-recordings-past.md) | One window for each path, and a pipeline of pieces, in place of rounds. |
| [What a bucket's replies prove](what-a-bucket-proves.md) | A reply must be the document that was asked for. A long name's folder is in base32. |
| [The account of a recording](the-account-of-a-recording.md) | A copy accounts for every window, so a missing piece can be told from a silence. |
| [The head count as a range](head-count-as-a-range.md) | How clients are counted while they move between relays. |

## Speed and cost

| Page | What it decided |
|---|---|
| [Where a switch waits](switch-latency.md) | Fetch the speaker ahead, replay from the cache, and do not pace a keyframe. |
| [The cost of one relay](cost-of-one-relay.md) | The kernel's send path is most of it. A confirmed RTX is followed by the packet itself. |
| [Fitting the all-hands](fitting-the-all-hands.md) | Padded runs, and separate cores for the crowd. Lateness must not make more work. |
| [A busy machine](a-busy-machine.md) | Gather saves when pressed. **Overturned** by one schedule, and by shedding. |
| [Waiting out a switch](waiting-out-a-switch.md) | Put saves and garbage collection off. **Overturned** by the same. |
| [A large relay](a-large-relay.md) | Each shard has its clients' WebSockets, the first loop has no clients, and joins queue apart. |
| [Heartbeats for pings](heartbeats-for-pings.md) | The relay fills silences, so a viewer finds a cut as soon with no ping. |
| [One schedule](one-schedule.md) | Links, media and saves share one loop, and viewers are visited less often. |
| [The speaker's way](the-speakers-way.md) | The speaker's frames ring each next relay. The lab's crowd could not be made much cheaper. |
| [The burst at a switch](the-burst-at-a-switch.md) | No part is large, so cut several and order the rest: news first, by a bell, then stages, then tiles. |
| [A switch on a full machine](a-switch-on-a-full-machine.md) | Who has waited longest goes first, so fewer pictures freeze. More threads and wakes lost, and the switch is no shorter. |
| [A burst goes first](a-burst-goes-first.md) | On a shared machine routine flushes and saves wait for the new speaker, and priority follows load. That halves the switch, and acknowledgements pay. |
| [Brief flushes](brief-flushes.md) | A late shard sends one frame of each picture first, and new tiles start from the cache. Fewer pictures freeze, and at full size the switch is no shorter. |
| [The cost of a visit](the-cost-of-a-visit.md) | The stage's frames call for one sweep, runs are chosen by cost, and histories are paged. It reached 0.86 of the CPU, not 0.6. |
| [The whole cost of a relay](the-whole-cost-of-a-relay.md) | A profile with the kernel's share. Frames are laid out once for all viewers, and a turn makes no empty system calls. It reached 0.83, not 0.6. |
| [Shedding for CPU](shedding-for-cpu.md) | CPU is one more link. Pictures are lowered a few viewers at a time, and stopped only under a quota. |
| [Saving a switch](saving-a-switch.md) | Write to a bare majority first, from the relay's loop. |
| [The baseline](baseline.md) | The build against which later ones are timed, with its runs. |
| [Earlier measurements](earlier-measurements.md) | No decision: tables that the manual no longer has. |
| [The cost of proofs](the-cost-of-proofs.md) | Six void runs of the all-hands, before and after the fixes to recordings, endings and limits. |

## The lab

| Page | What it decided |
|---|---|
| [Auditing links](auditing-links.md) | Judge during the run, by the frames that senders really sent. |
| [Auditing clients](auditing-clients.md) | An excuse needs evidence that does not come from the relay. |
| [Outages and offices in the lab](outages-and-offices-in-the-lab.md) | A client knows only its link, and an office shares one queue. With baselines. |
| [A stricter judge](a-stricter-judge.md) | Planted bugs passed, so each excuse was narrowed to its reason. |
| [Packets that the kernel reorders](packets-that-the-kernel-reorders.md) | The kernel's timestamps give the relay's true order. |
| [Beside Chromium](client-beside-chromium.md) | The Go client repairs loss as Chromium does, and no better. |
| [Quotas and a real LAN](quotas-and-a-real-lan.md) | A policer is a token bucket, and a CPU quota is SIGSTOP by the process's CPU clock. |
| [The shaper's timing](shaper-timing.md) | Wake for each packet, at a raised priority. |
| [A crowd on its own clock](crowd-on-its-own-clock.md) | Sweep sockets, and replay at the kernel's timestamps. **Overturned in part** by the next page. |
| [One loop to a core](one-loop-to-a-core.md) | Each loop of the crowd has a core, and does urgent work first. |
| [The crowd's floor](the-crowds-floor.md) | The crowd could not be halved. When it is behind, it serves losses and due reports first. |
| [Wide AES-GCM](wide-aes-gcm.md) | One fused pass in Go, 256 bits wide, takes half of `crypto/cipher`'s time. One old SSE move made the first version six times slower than it on Intel. |
| [The rest of the cost](the-rest-of-the-cost.md) | The shaper rests, and the crowd reads ahead in plain Go. The lab missed its aim, and the relay had no large item left. |
| [What an attendee still costs](what-an-attendee-still-costs.md) | Switches drawn at random for each relay give each change's gain to 1%. None is over 5%, and half of the machine's work is the kernel and the cipher. |
| [A cheaper crowd](a-cheaper-crowd.md) | The lab takes a tenth less for each byte. Over half of its cost is AES, the kernel and the shaper. |
| [One lab on many hosts](lab-across-hosts.md) | Shapers carry packets between hosts by TCP, on the first host's clock. |
| [Control on a trunk](control-on-a-trunk.md) | Records of visits trickle beyond the next regions, and a rush of datagrams shares packets. |
| [A large meeting beside small ones](beside-small-meetings.md) | Its speaker has a class of its own on a trunk, and its notice is sent twice. |
| [Runs on many hosts](runs-on-many-hosts.md) | No decision: every such run. |

## Finding faults

| Page | What it holds |
|---|---|
| [The simulator](simulator.md) | Why it is made of the lab's own parts, and the faults that it found. |
| [One seeded test of whole relays](one-seeded-test.md) | An oracle of five rules that sees only what users do. What it finds, its rates, and what it excuses. |
| [A quick CI](a-quick-ci.md) | Every step runs at once, and priorities decide who waits. |
| [Races of the page's tests](races-of-page-tests.md) | A step waits for its element, and only a check that something has not happened looks once. |
| [A steady gate](a-steady-gate.md) | Whole relays on virtual time, costs counted in CPU, a probe for what needs real time, and the faults planted to prove them. |
| [The fault matrix](fault-matrix.md) | A real run for each kind of fault, and what those found. |
| [What early fixes cost](what-early-fixes-cost.md) | The price of each fix of 0.3.0 and 0.4.0. |
| [The last seeds](the-last-seeds.md) | The causes of the random scenarios that still failed. |
| [Pitfalls](pitfalls.md) | What relays commonly get wrong, and the test for each. |
| [Two independent checks](independent-check.md), [a third](third-check.md), [a fourth](fourth-check.md), [a fifth](fifth-check.md), [a sixth](sixth-check.md), [a seventh](seventh-check.md), [an eighth](eighth-check.md), [a ninth](ninth-check.md), [a tenth](tenth-check.md), [an eleventh](eleventh-check.md), [a twelfth](twelfth-check.md), [a thirteenth](thirteenth-check.md), [a fourteenth](fourteenth-check.md) and [a fifteenth](fifteenth-check.md) | The promises, checked by recorders that share no code with the lab. |
| [A review of the tests](review-of-tests.md), [of loosened ones](loosened-tests.md) and [of changed ones](changed-tests.md) | Whether changed tests are as strict as before. |
| [Figures of earlier releases](figures-of-earlier-releases.md) | Outages, offices, thin lines, one relay and large clusters, as the manual had them. |
| [The all-hands after these changes](tenth-runs.md) | It costs what it did. A busy host spoiled most of the second comparison. |
| [The all-hands after the speed work](eleventh-runs.md) | Full size is valid, and misses its speed targets. Half size takes 0.84 of the CPU, activity adds 22%, and a silent region broke `resume_3s`. |
| [The all-hands with recordings and offices](twelfth-runs.md) | Full size freezes less at the same cost. Large relays, outages, offices and one recording broke promises. |
| [The all-hands after brief flushes](thirteenth-runs.md) | Every run behind the manual's figures, in turn with earlier builds. |
| [The all-hands after the burst was put first](fifteenth-runs.md) | The p99 is 270 ms and its figures count. Acknowledgements and some resumes are slower. |
| [The all-hands with scenes and HTTPS](sixteenth-runs.md) | The p99 stays at 270 ms. HTTPS is slow on lossy lines, and a valid run with scenes miscounted votes. |
| [The all-hands after the steady path](fourteenth-runs.md) | The relays take 0.94 of the CPU, the p99 is as before, and a few switches are missed. |
| [A second reading](tenth-reading.md) | Of the judge, the gate and the proofs of what cannot be known. Virtual time hides some races, and four proofs cover less than was claimed. |
| [Another second reading](eleventh-reading.md) | Two loosened tests each hid a bug, and two promises were traded for saving through a cut. |
| [A second reading of recordings and offices](twelfth-reading.md) | The faster judge gives the same verdicts. Three loosened tests each hid a fault, and the judge had four gaps. |
| [A second reading of leaves and rushes](thirteenth-reading.md) | A narrowed test hid a lost session, and three excuses of the judges were too wide. |
| [A second reading of repaired tests](fourteenth-reading.md) | A fix of recordings had a sibling, and two deleted tests took a behaviour with them. |
| [Trials of sessions and of what operators see](tenth-trials.md) | Real processes showed no older view and no revived session. They did show a dip of the head count. |
| [Starved runs, read again](starved-runs-read-again.md) | What runs with too little CPU break, and whether the relays or the lab did it. |
| [Tests that were changed](tests-that-were-changed.md) | Which changes to tests had loosened them, and which are strict again. |

## Bugs

How each showed, who found it, its cause, its fix and its test. Those marked **Open** remain, in whole or in part: see [the known issues](../README.md#known-issues).

- [400 edits of an access list stopped all moderation](bug-edits-of-a-list-stop-moderation.md)
- [A recording named a relay as unheard, though nothing was lost](bug-a-relay-that-returns-is-named-unheard.md)
- [After a fault, a recorded picture waited for its own layer](bug-a-recorded-picture-waits-for-its-own-layer.md)
- [The console said that all is well, while nothing played](bug-all-is-well.md)
- [A line that shrinks sharply passes for one with a download](bug-a-squeeze-passes-for-a-download.md)
- [A link that was lost during a drain froze pictures for 1.2 s](bug-a-lost-link-during-a-drain.md)
- [A few who leave a draining relay have a gap of over 300 ms](bug-a-gap-at-a-drain.md) **Open**
- [`/readyz` was 200 on a relay that could save no join](bug-ready-but-unable-to-save.md)
- [`caption` dropped a rush of lines, and exited at a long one or an expired session](bug-a-captioner-drops-lines-and-exits.md)
- [`caption` exited 0 with a token of an ended meeting](bug-caption-exits-0-with-a-void-token.md)
- [`drain` of a hung relay that had joined never returned](bug-drain-waits-for-a-hung-relay.md)
- [`event set` changed more, or less, than its flags named](bug-event-set-changes-other-things.md)
- [`ingest --file slide.jpg --loop` sent nothing, and ffmpeg spun](bug-a-looped-jpeg-spins.md)
- [`ingest` lost a film's quiet passages](bug-ingest-loses-quiet-passages.md)
- [`links` said that a region with no listed relay did not exist](bug-links-deny-an-empty-region.md)
- [`links` wrote names as spreadsheet formulas, beside the secret links](bug-links-writes-formulas.md)
- [`office add` printed an entry that made the cluster file invalid](bug-office-add-takes-a-bad-name.md)
- [`OnFrame` handed up a resting encoder's old frames again](bug-old-frames-handed-up-again.md)
- [`OnFrame` was still given some copies of a resting source's frames](bug-some-copies-are-handed-up.md)
- [`publish` failed with "modified RTCP parameters"](bug-publish-fails-during-an-offer.md)
- [`publish` reported a success that no relay had confirmed](bug-publish-that-no-relay-confirmed.md)
- [`recover` crashed a relay that waited to join](bug-recover-panics.md)
- [`recover` took out relays that were running](bug-recover-takes-out-running-relays.md)
- [`show` drew an old slide over the present one](bug-show-draws-an-old-slide.md)
- [`status` passed before a power cut's gap was closed](bug-status-passes-before-a-gap-is-closed.md)
- [`status` was content while a relay still trusted a retired key or issuer](bug-status-misses-retired-keys.md)
- [`status` was well though the file had dropped a voter or a region's members](bug-status-hides-dropped-members.md)
- [`systemctl reload` failed for a file that the relay had taken](bug-a-taken-reload-fails.md)
- [`systemctl reload` succeeded for a file that the relay refused](bug-a-refused-reload-succeeds.md)
- [`token` and `links` panicked with a file that lists no relay](bug-token-panics-with-no-listed-relay.md)
- [A backup that was copied over the old files was trusted](bug-a-backup-copied-in-place-is-trusted.md)
- [A blocked log stopped the whole relay](bug-blocked-log-stops-the-relay.md)
- [A browser held the library's dials back, and pictures came up to 13 s late](bug-a-browser-holds-dials-back.md) **Open**
- [A browser listed an ended source for 5 s after a move](bug-ended-source-lingers-in-a-browser.md)
- [A browser that ended the meeting in a failover left before the reply](bug-an-ending-passes-for-a-cut-handshake.md)
- [A browser took far relays for hung, and never got back in](bug-far-relays-are-taken-for-hung.md)
- [A camera that was cancelled went live](bug-cancelled-camera-goes-live.md)
- [A camera that was published again on another section went black](bug-other-section.md)
- [A caption that was sent backstage reached the audience if it arrived late](bug-a-queued-caption-goes-live.md)
- [A claim that a pin had overruled took the floor at a later failover](bug-overruled-claim-restated.md)
- [A claim to the floor beat one that was made after its `ack`](bug-a-waiting-claim-beats-a-later-one.md)
- [A claim to the floor right after `publish` was refused or lost](bug-floor-right-after-publishing.md)
- [A client's second claim to the floor lost to its first](bug-second-claim-loses-to-the-first.md)
- [A closed poll took votes as a cut began, moved or healed](bug-votes-at-a-cuts-edges.md)
- [A cluster of one relay lost its pin at a restart](bug-a-cluster-of-one-loses-its-pin.md)
- [A cluster of two acknowledged a session that was on one disk](bug-a-pair-acknowledges-from-one-disk.md)
- [A connected session was ended when a long cut healed](bug-a-resume-that-claims-again-is-ended.md)
- [A crash just after the ack cost a hand its place](bug-hand-loses-its-place-with-no-majority.md)
- [A cut during a move left the earlier token good](bug-a-cut-during-a-move-leaves-a-token-good.md)
- [A cut that healed during a look reported one meeting as two](bug-a-heal-during-a-look-repeats-a-meeting.md)
- [A drain took up to 5.6 s](bug-drain-takes-over-four-seconds.md)
- [A failover put a hand last, or left it up on somebody who was on stage](bug-hand-in-a-failover.md)
- [A few random scenarios still break a deadline, for causes that are not traced](bug-seeds-that-are-not-traced.md) **Open**
- [A finished meeting started again in an upgrade](bug-a-finished-meeting-starts-again-in-an-upgrade.md)
- [A floor that came by voice or by a pin was restated as younger than it was](bug-an-unasked-floor-is-restated-too-young.md)
- [A follower that dropped the new speaker's tile lost that speaker](bug-a-dropped-tile-hides-the-new-speaker.md)
- [A follower's stage stayed blank for over 3 s with no notice](bug-a-followers-wait-puts-off-its-notice.md)
- [A fuzz target fails now and then, and saves no input](bug-fuzzing-fails-with-no-input.md)
- [A gateway with no CPU cut two sound regions off from each other](bug-a-starved-gateway-keeps-its-trees.md)
- [A Go sender with large keyframes never showed a picture](bug-large-keyframe-never-shows.md)
- [A host that ended its meeting was refused, and a slow leave began a failover](bug-a-parting-passes-for-a-cut.md)
- [A host who ended the meeting as a drain began got `meeting_ended`, and no acknowledgement](bug-a-drain-loses-the-reply-to-an-ending.md)
- [A host who ended the meeting in a failover was told that it had failed](bug-ending-in-a-failover-is-refused.md)
- [A host's pin or unpin lost to an earlier pin from a fast clock](bug-a-late-pin-loses-to-a-fast-clock.md)
- [A host's second mute was dropped, and a second host's mute lifted the first](bug-host-clicks-go-astray.md)
- [A keeper whose disk was rolled back admitted somebody whose removal it had confirmed](bug-a-rolled-back-keeper-counts-itself.md)
- [A lab that dropped packets blamed relays for their repairs](bug-the-lab-blames-a-repair.md) **Open**
- [A lab on many hosts raised false alarms of `ordered_once`](bug-false-alarms-of-order-on-many-hosts.md)
- [A detour overflows an idle trunk in one burst](bug-a-detour-overflows-an-idle-trunk.md)
- [`trunkline load` blamed relays for repairing a real network's loss](bug-load-blames-repairs.md)
- [A backup made a finished recording live again](bug-a-backup-makes-a-finished-recording-live.md)
- [A browser client that only sends could not rejoin from the audience](bug-a-sender-in-the-audience-cannot-rejoin.md)
- [A bucket kept the first end of a recording that was started again](bug-a-bucket-keeps-the-first-end.md)
- [A bucket that was down hid the copies on disk, and held back the webhook](bug-a-silent-bucket-hides-recordings.md)
- [A burst of calls left a client with no relay](bug-a-burst-of-calls-loses-the-relay.md)
- [A busy relay refused encoders, though it took other senders](bug-a-busy-relay-refuses-encoders.md)
- [A caption that was typed backstage reached the audience and the recording](bug-captions-from-backstage.md)
- [A change of activity was refused at a stop, and made](bug-refused-at-a-stop-but-done.md)
- [A click landed on a poll or a question that had just changed](bug-a-click-lands-on-a-changed-poll.md)
- [A client that continued a rehearsing session went on air](bug-a-continued-rehearsal-goes-live.md)
- [A closed poll took votes beyond a cut](bug-a-closed-poll-takes-votes-beyond-a-cut.md)
- [A closed poll took votes during a rolling restart](bug-a-closed-poll-takes-votes-beside-a-drain.md)
- [A closed poll's result changed after its export](bug-a-closed-polls-result-changes.md)
- [A cluster does not start again at other addresses](bug-members-that-have-moved-never-start.md)
- [A co-host's chat setting turned the approval of questions off](bug-a-co-hosts-setting-undoes-approval.md)
- [A continued session dropped its hand](bug-a-continued-session-drops-its-hand.md)
- [A copy that a thin trunk had starved counted as whole](bug-a-starved-copy-counts-as-whole.md)
- [A copy that a thin trunk had starved was called ready](bug-a-starved-copy-is-ready.md)
- [A crowd that joined a large meeting broke its office's link](bug-long-lists-break-an-offices-link.md)
- [A cut took half a second of a recorded voice](bug-a-cut-takes-half-a-second-of-a-recorded-voice.md)
- [A damaged piece was left out, or failed every export](bug-a-damaged-piece-is-left-out.md)
- [A deleted access list stayed on some disks](bug-a-full-disk-keeps-an-access-list.md)
- [A deleted access list stayed on the relays' disks](bug-a-deleted-event-stays-on-disk.md)
- [A deleted caption stayed in a recording](bug-a-deleted-caption-stays-in-a-recording.md)
- [A deleted recording played on, and other faults of the player](bug-a-deleted-recording-plays-on.md)
- [A deletion under a mistyped name succeeded, and deleted nothing](bug-a-mistyped-deletion-succeeds.md)
- [A disk that is refilled beside a removal still counts as lost](bug-a-refill-beside-a-removal.md) **Open**
- [A dropped copy made a power cut count as a loss](bug-a-dropped-copy-puts-a-power-cut-in-doubt.md)
- [A failed write counted as a saved copy of the webhook events](bug-a-failed-write-counts-as-a-saved-outbox.md)
- [A far voice began late in a recording](bug-a-far-voice-begins-late-in-a-recording.md)
- [A feed with an empty, late, short or slow track did not play](bug-a-feeds-tracks-wait-for-each-other.md)
- [A lab with far too many relays did not end](bug-a-starved-lab-does-not-end.md)
- [A lagging trunk misdated endings, though all clocks were right](bug-a-lag-misdates-an-ending.md)
- [A leave during a relay's pause or crash gave a wrong length, or no record](bug-a-leave-in-a-fault-misdates-its-visit.md)
- [A leave reported success though no relay had heard it](bug-leave-reported-without-a-relay.md)
- [A listener lost a voice with no notice](bug-voice-out-of-reach.md)
- [A listener that had moved got sound twice](bug-sound-twice.md)
- [A long cut of the webhook reporter and both its deputies repeated events under new ids](bug-long-cut-of-the-books-holders.md) **Open**
- [A machine that filled at once passed for a quota](bug-a-full-machine-passes-for-a-quota.md)
- [A meeting that began during the reporter's last look got no event](bug-a-slow-look-hides-the-first-notes.md)
- [A meeting that is ended on both sides of a cut can lose its last posts to the next](bug-a-meeting-ended-on-both-sides.md)
- [A meeting that passed on relays with no majority in reach never reached the webhook](bug-meetings-beyond-a-cut-go-unreported.md)
- [A misspelt region in a staff list silently got the first relay](bug-unknown-region-in-a-staff-list.md)
- [A mute lapsed after 24 hours on a connection that stayed](bug-mute-lapses-on-a-connection.md)
- [A mute that a restore undid took its speaker out of the rest of the recording](bug-a-lost-mute-silences-a-recording.md)
- [A mute that was refused and undone erased a voice that everybody had heard](bug-an-undone-mute-erases-a-voice.md)
- [A new trunk lost base packets beside higher layers](bug-higher-layers-beside-the-survey.md)
- [A new webhook reporter could take two meetings of one name for one](bug-a-new-reporter-merges-meetings.md)
- [A newcomer on a thin line got its stage only after 3 to 4 s](bug-late-stage-on-a-thin-line.md)
- [A newcomer saw the older of two screens, and a spotlight was announced behind a screen](bug-older-screen-on-stage.md)
- [A packet enters a region twice after its gateway has died](bug-refill-enters-twice.md)
- [A packet that was sent during a mute was shown after the unmute](bug-a-muted-packet-comes-late.md)
- [A pair acknowledged a ruling that ended when its issuer's clock was put right](bug-a-pair-confirms-a-ruling-that-is-over.md)
- [A panic while serving one client ended its relay](bug-panic-ends-all.md)
- [A path with a dot or an empty name ended a meeting](bug-an-unclean-path-ends-a-meeting.md)
- [A picture is amiss for 3 s, in steps that are each too short for a notice](bug-short-lacks-add-up-with-no-notice.md)
- [A picture that stalled and then kept breaking was told of late](bug-a-stall-before-breaks-is-told-late.md)
- [A pin outlived its source, and took the floor when the camera came back](bug-pin-outlives-its-source.md)
- [A pin was lost with the host's relay, or falsely refused by the next](bug-pin-lost-with-its-relay.md)
- [A policed last mile with jitter dropped a few base packets beside higher layers](bug-a-jittery-policer-drops-base-packets.md) **Open**
- [A policer that begins with saved tokens costs base packets beside higher layers](bug-policer-begins-unseen.md) **Open**
- [A policer that had cut a keyframe off went unheeded until the next](bug-policer-found-late.md)
- [A poll that is repeated across a cut takes votes after its closing](bug-a-poll-repeated-across-a-cut.md)
- [A programme with a backup encoder was heard twice](bug-a-backup-encoder-is-heard-too.md)
- [A provider's claim `Role` was read as `role`](bug-claim-in-another-case.md)
- [A quota that is below a relay's fixed work still breaks deadlines](bug-quota-below-the-fixed-work.md) **Open**
- [A relay sent its clients away while it was regaining the cluster](bug-stranded-while-regaining-regions.md)
- [A relay sent its clients away while it was still dialling its trunks](bug-stranded-while-it-dials.md)
- [A relay spins for ever when a stream's numbers reach 2³²−1](bug-last-sequence-number.md)
- [A relay stayed lowered on a machine that was only just large enough](bug-a-cut-stays-on-a-busy-machine.md)
- [A relay that a drain will cut off says so late](bug-a-drained-hubs-neighbour-waits.md)
- [A relay that came back with an old webhook book replaced the live one](bug-an-old-book-replaces-the-live-one.md)
- [A relay that had lost its links acknowledged a pin that nobody had](bug-cut-off-relay-confirms-a-pin.md)
- [A relay that heard of an ending late let an earlier token stay](bug-late-ending-misses-an-earlier-token.md)
- [A relay that recovered between its hello and the join never said `stay`](bug-missed-stay.md)
- [A relay that restarted quickly kept its dead sources alive for 20 s](bug-restarted-home-keeps-dead-sources.md)
- [A relay that stuttered told its clients to move seconds late](bug-a-stutterer-says-move-too-late.md)
- [A relay that waited to start answered no probe and no reload](bug-a-waiting-relay-answers-nothing.md)
- [A relay that was cut off and then paused no longer sent its clients away](bug-a-pause-makes-a-stranded-relay-forget.md)
- [A relay that was moved out of a dead region refused joins for two minutes](bug-a-moved-relay-waits-for-a-dead-region.md) **Open**
- [A relay that woke from a long pause brought back a session that had left](bug-a-woken-member-revives-a-session.md)
- [A relay that woke from a pause let a removed person back in](bug-woken-relay-undoes-a-ruling.md)
- [A relay that woke from a short stop threw away the media in its socket](bug-a-woken-relay-drops-its-media.md)
- [A relay was ready with an expired certificate, or with another authority's](bug-ready-with-an-expired-certificate.md)
- [A relay whose clock was behind refused every fresh token](bug-a-slow-clock-refuses-fresh-tokens.md)
- [A relay with 112 clients starved a policed trunk or last mile](bug-tick-starves-a-pacer.md)
- [A relay with a full log said that it was ready](bug-ready-with-a-full-log.md)
- [A relay's status never ended](bug-status-without-end.md)
- [A reload during a handover panics the gateway](bug-reload-in-a-handover.md)
- [A reload in an outage dropped a vote](bug-a-reload-drops-a-vote.md)
- [A reload that reused a relay's number ended every link](bug-reused-number-ends-links.md)
- [A reload took a half-written file](bug-reload-takes-a-half-written-file.md)
- [A removal by a hashed full name left a connection open](bug-a-hashed-name-misses-a-connection.md)
- [A removal with a bad query reported success, and removed nobody](bug-a-bad-query-removes-nobody.md)
- [A removed relay that comes back to emptied disks brings an older view](bug-a-removed-relay-brings-back-an-older-view.md)
- [A reporter that was paused in a request overwrote its successor's book](bug-paused-reporter-overwrites-the-book.md)
- [A reporter that woke from a pause started a meeting that was over](bug-a-woken-reporter-starts-an-ended-meeting.md)
- [A request that the network delays undid a later ruling](bug-delayed-request-undoes-a-ruling.md)
- [A restart of a sender's relay ended its source early](bug-a-restart-ends-an-absent-senders-source.md)
- [A resting screen's next slide came late, or its last came in halves](bug-still-screen.md)
- [A resting screen's reports stopped its relay again](bug-reports-at-rest-stop-a-relay.md)
- [A resting screen's viewer got one keyframe twice](bug-a-keyframe-came-twice.md)
- [A resting screen's viewers stayed on the old slide](bug-old-slide-stays.md)
- [A resting screen's viewers were moved off a layer that had the slide](bug-a-resting-screens-viewers-change-layer.md)
- [A resting source did not come back after an unmute](bug-resting-source-after-an-unmute.md)
- [A restore from before two key rotations does not play the bucket's later recordings](bug-a-restored-key-hides-recordings.md) **Open**
- [A restore while the bucket was down undid later cuts](bug-a-restore-beside-a-dead-bucket-undoes-cuts.md)
- [A detour took a moment of a recorded voice](bug-a-detour-takes-a-moment-of-a-recorded-voice.md)
- [A voice that came on air at a heal was named as unheard](bug-a-heal-after-an-ending-is-named-unheard.md)
- [A resume brought back a withdrawn camera, or replaced an acknowledged view](bug-resume-undoes-a-saved-change.md)
- [A resume that came too late left a second record of its visit](bug-a-late-resume-leaves-a-second-visit.md)
- [A resume that was given up ended the live connection when a reload moved its session](bug-a-given-up-resume-ends-a-move.md)
- [A resume that was given up ended the live one's camera](bug-given-up-resume-ends-a-live-source.md)
- [A resume token worked with another subject's entry token](bug-resume-by-another-subject.md)
- [A resume was refused as `no_quorum` while its whole cell ran](bug-a-slow-resume-is-refused-early.md)
- [A ruling that no longer stood could end a pin](bug-an-old-mute-ends-a-pin.md)
- [A ruling under a sender's other name left her absent source listed](bug-a-ruling-under-the-other-name-leaves-a-source-listed.md)
- [A second share of a resting canvas was never shown](bug-a-second-share-of-a-resting-canvas.md)
- [A secret that was written as `secret_env`'s value was logged](bug-secret-is-logged-as-a-name.md)
- [A sender that also watched was unseen for 15 s when only UDP to its relay was cut](bug-only-the-way-up-is-cut.md)
- [A sender that moved took the floor from the speaker](bug-a-stale-floor-is-claimed.md)
- [A sender that resumed twice with one token was neither seen nor heard](bug-token-used-twice.md)
- [A sender who was muted and unmuted during a cut stayed away for up to 6 s after it](bug-unmuted-in-a-cut-stays-away.md)
- [A sender's numbers ran out, and its relay spun for ever](bug-end-of-numbers.md)
- [A session that had left went on, if it resumed out of its cell's reach](bug-a-long-cut-revives-a-session-that-left.md)
- [A session that had moved and left resumed with its earlier token](bug-an-earlier-token-revives-a-moved-session.md)
- [A setting in the next meeting emptied the last one's export](bug-a-setting-empties-the-export.md)
- [A shared canvas at rest was lost when its sender moved](bug-resting-canvas-after-a-move.md)
- [A short partition gave a false `meeting.ended`](bug-false-end-of-a-meeting.md)
- [A short pause of one relay made an ending void the next meeting's tokens](bug-an-ending-kills-the-next-meeting.md)
- [A short restart of all recorders was not named](bug-a-short-restart-is-not-named.md)
- [A slide that its sender would not repair left the old one, called still](bug-a-lost-slide-looks-still.md)
- [A slot that the answer had accepted got nothing](bug-slot-codecs.md)
- [A slot's timestamps went back](bug-slot-timestamps.md)
- [A source of tiny packets starved another tile](bug-costly-source.md)
- [A source that ended as its relay hung was called unreachable](bug-an-ended-source-is-called-unreachable.md)
- [A source that ended on a paused relay lifted a later pin](bug-late-end-lifts-a-later-pin.md)
- [A source whose join was never saved is announced as ended, and comes back](bug-unsaved-source-ends-and-returns.md)
- [A speaker who joined again left the floor with her dead camera](bug-a-voice-leaves-the-floor-with-her-dead-camera.md)
- [A speaker who was muted as she moved took the floor at a later move](bug-a-muted-claim-comes-back.md)
- [A speaker's own voice masked the others for her](bug-her-own-voice-masks-the-others.md)
- [A speaking tile never changed its layer](bug-speaking-tile.md)
- [A stale keeper that restarted refilled an empty disk alone](bug-a-restarted-keeper-vouches-alone.md)
- [A stand-in ignored requests for keyframes, and ended without one](bug-stand-in.md)
- [A stranded relay's clients dialled regions that they would turn down](bug-stranded-client-dials-far-regions.md)
- [A stream was dead for good if all that it sent before its first rollover was lost](bug-a-first-loss-at-the-rollover.md)
- [A stutter was taken for a quota, and clients went back to the relay that stuttered](bug-stutter-taken-for-a-quota.md)
- [A third of "port unreachable" answers were never read](bug-unread-refusals.md)
- [A tile played a lower layer for 3 s with no notice](bug-lowered-with-no-notice.md)
- [The lab blamed a relay for a repair that died with a gateway](bug-a-repair-dies-with-its-gateway.md)
- [A token from a fast clock, which no relay had seen, outlived an ending](bug-unseen-token-outlives-an-ending.md)
- [A trunk's control queue grows without bound](bug-control-backlog.md)
- [A viewer and its senders leave a stranded relay for different regions](bug-a-viewer-skips-its-senders-refuge.md)
- [A viewer that had moved lost a resting camera, and was told that nobody has the floor](bug-resting-camera-leaves-the-list.md)
- [A viewer that moved behind a lagging trunk lost its list, and was told late](bug-moved-behind-a-lagging-trunk.md)
- [A viewer's false reports drew many times its view](bug-false-feedback.md)
- [A visit named its crashed relay as ""](bug-a-visit-names-no-relay.md)
- [A WHEP player loses a spotlit encoder's sound to a quieter person](bug-a-spotlit-encoder-loses-a-lone-slot.md)
- [A wide line with jitter and random loss passed for a download](bug-jitter-and-loss-pass-for-a-download.md)
- [A woken relay still acted on some old requests](bug-woken-relay-acts-on-other-old-requests.md)
- [A wrong clock lost acknowledged rulings](bug-a-wrong-clock-loses-rulings.md)
- [Above 200 reads of the API a second, sound relays were called unreached](bug-many-reads-pass-for-dead-relays.md)
- [After a crash in a rewrite, a sound log passed for a copy](bug-a-draft-makes-a-log-pass-for-a-copy.md)
- [After a crash the Go client claimed the floor for its camera, though its screen had it](bug-floor-restated-for-the-wrong-source.md)
- [After a crash, a stream that moves onto a full trunk plays only after 3 s](bug-replay-starves-on-a-full-trunk.md)
- [After a crash, a stream's replay is cut short on its way and does not play](bug-a-replay-on-a-full-trunk-does-not-play.md)
- [After a long power cut, saved webhook events were given up at the first failure](bug-a-long-outage-drops-saved-events.md)
- [After a move, the Go client changed layer with no keyframe](bug-layer-changes-without-a-keyframe-after-a-move.md)
- [After a partition through several regions, pictures are late or wait for its end](bug-late-after-a-wide-split.md) **Open**
- [After a partition, the wrong part of a region gets its trunks, or the loser waits too long](bug-a-part-wins-by-regions-that-it-cannot-reach.md)
- [After a quick key rotation, a crash ended clients that had renewed](bug-resume-token-of-a-retired-key.md)
- [After a refused resume, a change undid an acknowledged `publish`, or was never saved](bug-a-refused-resume-saves-an-old-copy.md)
- [After a removal and a restart, sessions got `no_quorum` for good](bug-a-move-waits-for-good.md) **Open**
- [After a removal was taken back, one crash gave `no_quorum`](bug-a-pledge-outlives-the-removal.md)
- [After a removal, a relay with a new disk was not ready for up to 6 minutes](bug-a-new-disk-waits-for-a-removed-relay.md)
- [A session resumed after it had been told `ended`](bug-an-end-on-one-disk.md)
- [The file's relays all lose their disks, and begin a second cluster](bug-the-files-relays-begin-again.md)
- [Beyond a cut, an earlier resume token found an older view](bug-an-earlier-token-beyond-a-cut.md)
- [After a power cut, pictures are late if relays boot one by one](bug-relays-boot-one-by-one.md) **Open**
- [After a removal, an earlier token could find an older view](bug-a-session-that-goes-on-alone-forks.md) **Open**
- [After a restart, an earlier interval was called a gap](bug-an-interval-is-called-an-outage.md)
- [After a restore, an author's later posts were hidden for a minute](bug-a-restore-hides-later-posts.md)
- [After an unmute, one lost packet ended a resting encoder's picture](bug-no-repair-after-an-unmute.md)
- [After most of a cell's disks were full for over 4 minutes, a failover ended its sessions](bug-full-disks-end-sessions.md)
- [After one wait for a core, a relay that was cut off kept its clients too long](bug-a-long-lease-keeps-clients-in-a-cut.md)
- [After two views of over 256 KiB, the Go client reconnected for ever](bug-two-long-views-loop.md)
- [An absent client's session ends if most of its cell lose their disks](bug-most-of-a-cells-disks-are-lost.md)
- [A speaker who joined beyond a cut was live](bug-a-speaker-joins-beyond-a-cut.md)
- [An author's lines were shown out of order](bug-an-authors-lines-out-of-order.md)
- [An earlier choice, made again, changed a closed poll](bug-an-earlier-choice-changes-a-closed-poll.md)
- [An acknowledged post waited for dead relays](bug-a-post-waits-for-dead-relays.md)
- [A push leaves out a relay that is back](bug-a-push-leaves-out-a-relay-that-is-back.md)
- [Too few last copies after a restart](bug-too-few-last-copies-after-a-restart.md)
- [A voice that was muted beyond a cut was in the recording](bug-a-voice-muted-beyond-a-cut-is-recorded.md)
- [A leaver that is back with an empty disk counts as a lost disk](bug-an-empty-rejoin-counts-as-a-lost-disk.md)
- [A stalled handshake leads to TCP too soon, or never](bug-a-stalled-handshake-and-tcp.md) **Open**
- [A recorded picture was dated late](bug-a-recorded-picture-is-dated-late.md)
- [About a second of speech was missing from a recording that was `ready`](bug-half-a-second-of-speech-goes-unnamed.md)
- [A recording took back sound that a reader had been given](bug-a-recorded-sound-is-taken-back.md)
- [A post went to an ended meeting on the word of a voter with an empty disk](bug-a-wiped-voter-vouches-for-a-meeting.md)
- [After two faults in a row, a recording stayed `incomplete` with no disk lost](bug-a-recording-stays-incomplete.md)
- [A recording's sound has a seam where mixing begins or ends](bug-a-seam-in-a-recordings-sound.md) **Open**
- [A recording lost the colour space of VP8](bug-a-recording-loses-a-colour-space.md)
- [A lost flight of replies stalled a fetch](bug-a-lost-flight-stalls-a-fetch.md)
- [A region's totals and chat were late after a heal](bug-totals-after-a-heal.md) **Open**
- [Two relays sent a slow mover the same packets](bug-two-relays-serve-a-slow-mover.md)
- [A start beyond a cut continued a deleted recording](bug-a-start-continues-a-deleted-recording.md)
- [A start that no disk has saved comes again after a crash](bug-a-start-that-no-disk-saved.md)
- [A leave waits for a lull in rulings](bug-a-leave-waits-for-a-lull-in-rulings.md)
- [A former connection retires a session](bug-a-former-connection-retires-a-session.md)
- [A framed page could not sign in at a provider that isolates its pages](bug-a-framed-sign-in-loses-its-pop-up.md)
- [A full disk keeps erased text unless others work](bug-full-disks-keep-erased-text.md)
- [A full disk kept erased text](bug-a-full-disk-keeps-erased-text.md)
- [A half-copied file cuts `keep_days`, and deletes recordings](bug-a-cut-keep-days.md)
- [A half-made copy was served as ready](bug-a-half-made-copy-is-ready.md)
- [A holder that lacked nothing stayed unready](bug-a-sound-holder-is-unready.md)
- [A holder with no webhook swallowed `recording.ready`](bug-a-holder-with-no-webhook-swallows-the-event.md)
- [A holder's restart or crash stopped playback and exports](bug-pieces-have-one-copys-names.md)
- [A host of an ended meeting ruled the next one, and a session outlived its ending](bug-an-ended-meetings-host-rules-the-next.md)
- [A host's stale form turned recording off](bug-a-stale-form-undoes-a-set-up.md)
- [A joiner with a listed relay's address was admitted, again and again](bug-a-joiner-takes-a-listed-address.md)
- [A key's rotation during a bucket's outage was forgotten](bug-a-rotation-in-a-buckets-outage-is-forgotten.md)
- [A keyframe request that was held up came within a second of the next](bug-a-held-up-keyframe-request.md) **Open**
- [A leave never ended during a recording if one relay stayed](bug-a-leave-waits-for-a-second-recorder.md)
- [A line for the stage went to everybody](bug-a-stage-only-line-goes-to-everybody.md)
- [A list was called complete while no relay in reach had it](bug-a-list-is-complete-with-no-holder-in-reach.md)
- [A live feed with few pictures runs behind its sound](bug-a-slow-live-picture-lags.md) **Open**
- [A live recording went with every disk, though the bucket had its pieces](bug-a-live-recording-goes-with-every-disk.md)
- [A live source beyond a cut was called ended](bug-a-source-beyond-a-cut-is-called-ended.md) **Open**
- [A lost stretch of a recording was taken for a power cut](bug-a-gap-is-taken-for-a-power-cut.md)
- [A member did not restart while the relay of its `--join` was down](bug-a-member-waits-for-its-sponsor.md)
- [A microphone could take the floor, and blank every stage](bug-a-microphone-takes-the-floor.md)
- [A minute with a wrong date deleted recordings, posts and attendance](bug-a-leaping-clock-deletes-data.md)
- [A missing colon put a credential into every relay's log](bug-a-typo-logs-a-credential.md)
- [A new recorder left the past uncopied for 15 s](bug-a-new-recorder-leaves-the-past.md)
- [A new relay took a cut `keep_days` from one that had refused it](bug-a-joiner-takes-a-cut-keep-days.md)
- [A newcomer in the first second of an outage is not saved](bug-a-newcomer-at-the-start-of-an-outage.md) **Open**
- [A power cut of all recorders loses a recording's last moment](bug-a-power-cut-loses-a-recordings-last-seconds.md) **Open**
- [A receiver that was down for 15 minutes lost events, and a restart lost `visits.ended`](bug-webhook-events-are-given-up.md)
- [A recorder's start could deadlock its relay](bug-a-recorders-start-deadlocks.md)
- [A recording "lost 116 sounds that it had"](bug-a-stop-beyond-a-cut-shortens-a-recording.md)
- [A recording lacked a caption from just before its stop](bug-a-recording-lacks-its-last-caption.md)
- [A recording lacked a resting encoder's slide, and showed somebody else](bug-a-resting-encoder-is-not-recorded.md)
- [A recording never became ready after its holders had swapped volumes](bug-swapped-volumes-hang-a-recording.md)
- [A recording that could not be reached was called gone, or left out](bug-a-recording-is-called-gone.md)
- [A recording that expired during an upgrade kept a relay from being ready](bug-an-expiry-stops-an-upgrade.md)
- [A recording that starts and stops during a cut has what was muted beyond it](bug-a-start-in-a-cut-misses-a-mute.md)
- [A recording that was restored from its middle was ready, and short](bug-a-restored-recording-is-ready-and-short.md)
- [A recording was ready without what lost recorders beyond a cut had](bug-lost-recorders-beyond-a-cut-leave-no-trace.md)
- [A region beyond a cut stopped the recording of a full meeting](bug-a-far-region-stops-a-recording.md)
- [A region with no transit withholds acknowledged posts](bug-no-transit-withholds-posts.md)
- [A relay cut a large meeting's first viewer off as a slow reader](bug-a-first-viewer-is-cut-as-slow.md)
- [A relay did not warn that it had no room for a brief visit](bug-a-full-log-of-visits-gives-no-warning.md)
- [A relay is ready with a certificate that clients refuse](bug-certificates-that-clients-refuse.md)
- [A relay joins at 127.0.1.1, and hangs](bug-a-joiner-advertises-loopback.md)
- [A relay judged votes and posts by rules that had been replaced](bug-a-woken-relay-judges-by-old-rules.md)
- [A relay that is cut off misses a removal or new rules](bug-a-cut-off-relay-misses-a-hosts-decision.md)
- [A relay that restarted counted relays that had never run](bug-a-restart-counts-relays-that-never-ran.md)
- [A relay that returned took a live meeting backstage](bug-an-old-disk-brings-an-interval-back.md)
- [A relay that returns or leaves reads old rulings](bug-a-returning-relay-reads-old-rulings.md)
- [A relay that stopped left its last visits for the webhook on its own disk](bug-a-stop-leaves-visits-on-one-disk.md)
- [A relay that was cut off exported an empty meeting](bug-a-lone-relay-exports-nothing.md)
- [A relay waited for the repair of a packet that was lost with its link](bug-a-wait-for-a-repair-that-cannot-come.md)
- [A relay's disk shows how a subject voted](bug-a-disk-shows-a-vote.md)
- [A relay's first client voted in a poll that was closed](bug-a-newcomer-votes-in-a-closed-poll.md)
- [A relay's short pause was added to the stay of somebody who hung up during it](bug-a-pause-is-added-to-a-stay.md)
- [A reload lost a poll that was being written](bug-a-reload-loses-a-poll.md)
- [A report can lack the last seconds of some visits](bug-what-a-report-miscounts.md) **Open**
- [A report from a backup of the middle of a meeting did not say that people were missing](bug-a-restored-report-lacks-people.md)
- [A report's CSV left out a region, with no word](bug-a-reports-spreadsheet-hides-a-cut.md)
- [A restart forgets that a stream was erased](bug-a-restart-forgets-a-trim.md)
- [A retirement was on one disk only](bug-a-retirement-on-one-disk.md)
- [A rollback by two releases made an incomplete recording ready](bug-a-rollback-hides-a-loss.md)
- [A rollback gave a second vote](bug-a-rollback-gives-a-second-upvote.md)
- [A rolling restart began a recording's five empty minutes again](bug-a-restart-begins-the-empty-minutes-again.md)
- [A screen that was shared for a moment stayed in a recording](bug-a-brief-share-stays-in-a-recording.md)
- [A second tab said muted and dark while the first was on air](bug-a-second-tab-says-muted.md)
- [An empty relay was dealt nearly all of a failed neighbour's clients](bug-an-empty-relay-gets-the-whole-rush.md)
- [A still screen that came on air brought what it had shown off air](bug-a-still-screen-brings-its-past.md)
- [An encoder that makes no keyframe can have no picture after an unmute](bug-no-picture-after-a-mute.md) **Open**
- [An encoder's sound counted as one level, whatever it was](bug-an-encoders-sound-has-one-level.md)
- [An encoder's voice took the floor from a person](bug-an-encoders-voice-takes-the-floor.md)
- [An ended source is listed again to a client that sends no `gone_in`](bug-an-end-with-no-incarnation.md)
- [An ended source is listed again, after its sender moved and left](bug-ended-source-listed-again.md)
- [An unmute fetched a picture that was made while muted](bug-muted-picture-fetched.md)
- [Behind a policer, higher layers went on while base packets were lost](bug-policed-last-mile.md)
- [Behind a slow webhook receiver, short meetings were never reported](bug-slow-receiver-hides-meetings.md)
- [Behind trunks that lag by seconds, a client that keeps moving can miss a notice](bug-notices-missed-through-several-moves.md) **Open**
- [Base layers suffer for a second when an office's viewers move](bug-a-second-after-a-move-in-an-office.md) **Open**
- [A shared line overflows before it is known, and its tiles return slowly](bug-a-shared-line-is-found-late.md) **Open**
- [A silent region's clients fill the next ones](bug-a-silent-region-fills-the-next.md)
- [A silent SRT encoder kept the stage, and the command missed its removal](bug-ingest-keeps-a-silent-feed.md)
- [A slide of 1.9 MB from the Go client reached nobody](bug-a-large-slide-exceeds-the-relays-rate.md)
- [A slide that a host had taken down stayed in the recording](bug-a-slide-stays-in-the-recording.md)
- [A slide that was taken down beyond a cut stayed in the recording](bug-a-slide-taken-down-beyond-a-cut-stays.md)
- [A slow double tap on Mute turned the microphone back on](bug-a-double-tap-unmutes.md)
- [A slow line is late out of a silent region](bug-a-slow-line-leaves-a-silent-region.md) **Open**
- [A slow trunk or disk keeps a relay from leaving](bug-a-slow-trunk-holds-a-leave.md)
- [A speaker who had muted before going live was unheard for as long](bug-a-voice-is-unheard-after-going-live.md)
- [A speaker whose laptop had slept went to a far region](bug-a-woken-speaker-goes-abroad.md)
- [A speaker with no camera was credited to somebody else](bug-no-chapter-without-a-camera.md)
- [A recording showed a name in place of the spotlight](bug-a-recording-ignores-a-spotlight.md)
- [A late keyframe of the last speaker froze a recording's stage](bug-a-late-keyframe-freezes-a-recordings-stage.md)
- [The outside check compared an export with another copy](bug-an-export-is-compared-with-another-copy.md)
- [A spotlight on an encoder turned its backup off](bug-a-spotlight-turns-the-backup-off.md)
- [A voice's first packet was lost, and the recording named 2 s as unheard](bug-a-lost-first-packet-is-named-unheard.md)
- [If a scene's first note was lost, speech from off air was played or kept](bug-a-lost-note-of-a-scene.md)
- [A stall of a sender's timestamps put the recording out of step](bug-a-stall-of-timestamps.md)
- [A stop that commits late takes back what was played meanwhile](bug-a-late-stop-takes-sound-back.md)
- [A still picture from `ingest` missed latecomers](bug-an-ingested-still-misses-latecomers.md)
- [A still screen that failed over in a mute was not listed at the unmute](bug-an-unmuted-screen-is-never-asked.md)
- [A still screen whose first packets were lost was not asked for them](bug-a-screens-lost-opening-is-not-asked-for.md)
- [A still slide was left out of a recording](bug-a-still-slide-is-left-out-of-a-recording.md)
- [A stopping relay answered a bare 503 for rulings that were in force](bug-a-stopping-relays-503-is-in-force.md)
- [A test for a shared line wiped what each last mile had found](bug-a-test-for-a-shared-line-wipes-findings.md)
- [A test's S3 store lost its ports](bug-a-test-store-lost-its-ports.md)
- [A thin, lossy line rarely settles late in a squeeze](bug-a-thin-line-settles-late.md) **Open**
- [On a thin line over HTTPS, a tile stood for a second beside higher layers](bug-a-thin-line-on-https.md) **Open**
- [At 60 kbps over HTTPS, a new connection starts 3 s behind](bug-a-new-tunnel-on-a-very-thin-line.md) **Open**
- [A tile that played kept its status after a change of room](bug-a-status-outlives-a-change-of-room.md)
- [A token issuer could not withdraw its only key](bug-the-only-key-cannot-be-withdrawn.md)
- [A token that an ending had voided opened a later recording](bug-a-void-token-opens-a-later-recording.md)
- [A token that was issued as soon as an ending returned was void](bug-a-token-right-after-an-ending-is-void.md)
- [A webhook said that a meeting had ended, when its relay was only out of reach](bug-an-end-by-silence-is-stated-as-a-fact.md)
- [Beside a download, an office's stages stand and its tiles come late](bug-an-offices-stages-stand-beside-a-download.md) **Open**
- [Beside a download, higher layers went on while base packets overflowed](bug-higher-layers-beside-a-download.md) **Open**
- [Bringing one provider's user on stage brought another's too](bug-two-providers-share-subjects.md)
- [Browser tests failed on a slow machine](bug-browser-tests-failed-on-a-slow-machine.md)
- [Captions flashed by, or were garbled](bug-captions-that-cannot-be-read.md)
- [CI's own load stopped the relays in its tests](bug-tests-stalled-by-their-neighbours.md)
- [Clients go back to a relay that stutters, or never get away from it](bug-clients-go-back-to-a-stutterer.md)
- [Clients leave one of two equal sides, and lose their senders](bug-clients-leave-an-equal-side.md)
- [Clients stayed with a relay when only its WebSocket or only its media was cut](bug-one-path-is-cut.md)
- [Clients that moved as a long cut healed were told `ended`](bug-a-move-after-a-long-cut-ends-a-session.md)
- [Clients with no view ended after a cut of over four minutes](bug-a-token-alone-ends-after-a-long-cut.md)
- [Clocks that were 4 s apart put claims, hands and visits out of order](bug-order-by-a-wrong-clock.md)
- [Cluster files that listed the relays in different orders stopped all webhooks](bug-files-in-another-order-stop-webhooks.md)
- [Connected sessions ended when their cell came back](bug-sessions-end-after-a-long-outage.md)
- [Cutting off the first region lost webhook events](bug-webhooks-lost-in-a-cut.md)
- [Deflated offers of 466 bytes froze a relay](bug-deflated-offers-freeze-a-relay.md)
- [Ending a meeting left people in, if their token's date was ahead](bug-ending-misses-a-token-dated-ahead.md)
- [Endings went wrong when relays' clocks differed](bug-endings-under-skewed-clocks.md)
- [Four faults at the start and end of a quota](bug-four-faults-at-the-edges-of-a-quota.md)
- [Four faults with odd but legal tokens and senders](bug-odd-tokens-and-senders.md)
- [Getting past a relay with one cut path took over 3 s](bug-a-cut-path-can-take-over-3-s.md) **Open**
- [Go's Join never returned if its relay was stranded meanwhile](bug-join-never-returns.md)
- [Go's OnFrame stopped for good after a slow callback](bug-frames-stop-after-a-slow-callback.md)
- [In a key rotation, two relays with their keys in different orders never link](bug-keys-in-another-order.md)
- [In a region of two, the relay that stuttered took the trunks back](bug-stutterer-outranks-its-neighbour.md)
- [In an upgrade, meetings that passed while the book was awaited were never reported](bug-an-earlier-reporter-ignores-the-notes.md)
- [Lost links lose more links](bug-lost-links-lose-more.md)
- [Media on a link that has just closed is dropped](bug-media-on-a-closed-link.md)
- [On a busy machine a policer passed for a download, and every picture stood for 10 s](bug-a-policer-passes-for-a-download.md)
- [On a host that stalls, the lab counts late packets and refusals as wrong answers](bug-the-lab-forgets-a-late-packet.md) **Open**
- [On a thin trunk, control packets and dials crowd the base layers out](bug-control-floods-a-thin-trunk.md) **Open**
- [On a thin trunk, large keyframes kept a base layer from playing](bug-base-packets-expire-on-a-thin-trunk.md) **Open**
- [On going live, a silent `ingest` could take the stage for good](bug-a-silent-ingest-takes-the-stage-at-going-live.md)
- [One burst of random loss held a wide trunk to 38 kbps](bug-burst-of-loss-throttles-a-trunk.md)
- [One client froze a relay from within its limits](bug-costly-client.md)
- [One client kept 200 ICE-TCP connections](bug-tcp-limit.md)
- [One long Opus packet ended every relay that had a listener](bug-long-sound-crash.md)
- [One meeting beyond a cut erased what the majority had noted while it awaited the book](bug-a-meeting-beyond-a-cut-erases-notes.md)
- [One refused view ended a client at its next failover](bug-refused-request-ends-a-client.md)
- [One relay with an old `keep_days` emptied the bucket](bug-one-stale-file-empties-the-bucket.md)
- [Planted bugs passed the lab's checks](bug-the-judge-excused-too-much.md)
- [Records of visits had wrong times](bug-wrong-times-in-visits.md)
- [Records of visits were lost while the log had no reader](bug-visits-lost-without-a-reader.md)
- [Redundant sound from two packets back was heard twice](bug-redundancy-heard-twice.md)
- [Regions disagreed about who speaks, after a camera went off and on in a cut](bug-floor-kept-across-a-blink.md)
- [Relays admitted removed people on the word of the first to answer](bug-a-starting-relay-admits-the-removed.md)
- [Relays disagree about who speaks, after a speaker has left](bug-vacated-floor.md)
- [Rulings were not in force while most clocks were far ahead](bug-clocks-far-ahead-suspend-rulings.md)
- [Sessions expired at once when a region began to borrow from an older one](bug-a-reload-expires-sessions.md)
- [Somebody who was removed could keep a spare connection](bug-removed-keeps-a-spare.md)
- [Sources that had left a full trunk kept its room from those that stayed](bug-leaving-sources-hold-a-trunks-room.md)
- [Staging the holder of one of the cluster's own tokens staged a provider's user with that `sub`](bug-bare-name-reaches-a-providers-user.md)
- [Tests raced with their own rigs](bug-tests-raced-with-their-own-rigs.md)
- [Tests took a busy relay for a broken one](bug-tests-took-a-busy-relay-for-a-broken-one.md)
- [The all-hands collapsed on a machine that was a little short of CPU](bug-a-crowded-machine-collapses.md)
- [The audience heard the backup encoder, and the recording kept the dead input](bug-a-recording-ignores-the-backups-sound.md)
- [The browser library dropped a microphone's status](bug-a-microphones-status-is-dropped.md)
- [The browser library gave up where it could have gone on](bug-browser-gives-up-for-good.md)
- [The console jumped to another meeting, could not show `..`, and killed twice](bug-console-jumps.md)
- [The demo served any `Host`](bug-demo-serves-any-host.md)
- [The first relay of a pair lost webhook events when it restarted in a short cut](bug-pair-forgets-its-webhooks.md)
- [The Go client gave up a stalled media connection, with no other relay to go to](bug-stalled-media-is-given-up.md)
- [The Go client handed up a packet out of order](bug-packet-handed-up-twice.md)
- [The Go client handed up an H.264 keyframe without its parameter sets](bug-a-keyframe-without-its-parameter-sets.md)
- [The Go client joined a frame that was cut short to the next keyframe](bug-a-cut-frame-is-joined-to-the-next.md)
- [The Go client kept a status after a move, and forgot unreached relays after a pin](bug-go-client-keeps-stale-notices.md)
- [The Go client lost H.264's parameter sets](bug-go-client-loses-parameter-sets.md)
- [The Go client reported packets that it had as missing](bug-old-resends-restart-the-feedback.md)
- [The Go client said "nothing was done" of a request that a lost relay had taken](bug-a-repeat-is-called-not-done.md)
- [The Go client took live frames for copies](bug-live-frames-taken-for-copies.md)
- [The head count was too low for 3 s after a crash](bug-head-count-dips.md)
- [A wrong head count stayed while a few clients kept moving](bug-a-wrong-head-count-stays.md)
- [Backstage, the crew counted as one person](bug-the-crew-counts-as-one-backstage.md)
- [After `recover`, rulings that only the absent had do not hold](bug-recover-does-without-rulings.md)
- [After a `recover` and a heal, an ended meeting started and ended again](bug-a-heal-invents-webhook-dates.md)
- [After a power cut, new relays waited for every voter](bug-joins-wait-for-every-voter.md)
- [After a quarter switched off, an event was still live](bug-an-event-is-still-live-after-a-quarter.md)
- [After a restore, viewers were told that recordings had been deleted](bug-a-restore-hides-recordings-from-viewers.md)
- [After a rolling restart, an empty meeting's recording did not stop](bug-a-restart-forgets-an-empty-meeting.md)
- [After a short power cut, the webhook was told that a meeting had ended](bug-a-slow-boot-ends-a-meeting.md)
- [After a sleep, old captions were shown as live](bug-old-captions-are-shown-as-live.md)
- [After a stall of an encoder's line, its sound was half a second late](bug-sound-is-late-after-a-burst.md)
- [After an interval the stage was blank, if a viewer had come before the speaker](bug-an-interval-loses-the-floor.md)
- [After an outage, a stage waited for its new speaker as if it had been playing](bug-a-frozen-stage-waits-again.md)
- [After an upgrade, one relay admitted somebody who was removed](bug-a-stripped-stamp-stays-stripped.md)
- [After empty rejoins, an earlier token could find an older view](bug-void-records-keep-no-tombstone.md)
- [About one new cluster in 75 decided nothing for its first seconds](bug-a-first-election-is-late.md)
- [With three voters, a crash beside a silent one stops decisions](bug-a-crash-beside-a-silent-voter.md) **Open**
- [After racks stop in turn, one dead relay keeps the rest waiting](bug-racks-that-stop-in-turn.md) **Open**
- [An address list from Excel lost its first person](bug-a-list-from-excel-loses-its-first-person.md)
- [An encoder took a person's floor at a heal, and a backup on a survivor never got it](bug-an-encoders-claim-beyond-a-cut.md)
- [An ended meeting's export was replaced by one line, and could not be edited](bug-an-ended-meetings-export.md)
- [An ended meeting's rules were taken for the next one's](bug-an-ended-meetings-rules-are-carried.md)
- [An ending from beyond a cut ended the next meeting too](bug-a-second-ending-ends-the-next-meeting.md)
- [An ending or an erasure gave no room back](bug-an-ending-or-erasure-frees-no-room.md)
- [An erasure had unsaved changes acknowledged](bug-an-erasure-acknowledges-what-is-unsaved.md)
- [An erased meeting made no room](bug-an-erased-meeting-frees-no-room.md)
- [An export of activity had no answer in 4 s](bug-an-export-waits-behind-a-copy.md)
- [An erasure of activity missed some things, and took others](bug-an-erasure-misses-or-takes-too-much.md)
- [An expired recording came back as `incomplete`](bug-an-expired-recording-returns-as-incomplete.md)
- [An expired token was honoured beside another meeting's resume token](bug-a-resume-token-vouches-for-another-meeting.md)
- [An export right after the stop lacked the last seconds](bug-an-export-at-the-stop-is-short.md)
- [An incomplete recording can keep what was muted beyond a cut](bug-an-incomplete-recording-keeps-a-muted-voice.md)
- [An item that a host deleted stayed on the relays' disks](bug-a-deleted-item-stays-on-disks.md)
- [An office viewer lost a stage at the base layer](bug-an-office-drops-a-low-stage.md)
- [An upgrade onto new disks lost recordings](bug-an-upgrade-onto-new-disks-loses-recordings.md)
- [Any two lost disks excused every earlier post](bug-two-lost-disks-excuse-every-post.md)
- [At `max_sources`, a speaker who was in could be refused](bug-a-full-meeting-refuses-a-speaker-who-is-in.md)
- [At a heal, a former connection moved a session away from its latest token](bug-a-former-connection-moves-at-a-heal.md)
- [At a limit, a resume was shut out by its own connection](bug-a-resume-is-shut-out-by-itself.md)
- [Backups of relays that were stopped in turn lack the rulings](bug-backups-of-leavers-are-empty.md)
- [Beyond a cut, the next meeting's posts went to the ended one](bug-posts-go-to-an-ended-meeting.md)
- [Beyond a cut, two meetings of one name can share their lists](bug-two-meetings-share-lists-beyond-a-cut.md)
- [Captions in zh-Hans and zh-Hant were shown together](bug-two-forms-of-a-language-are-mixed.md)
- [Copies were dropped on the word of old replies from the bucket](bug-copies-are-dropped-before-the-bucket-has-them.md)
- [Copying every data directory dropped the webhook events that waited](bug-a-restore-drops-webhook-events.md)
- [Deleted and expired recordings stayed in the bucket](bug-deleted-recordings-stay-in-the-bucket.md)
- [Deleting a report lost visits that went on, and kept one that had ended](bug-a-deleted-report-misplaces-visits.md)
- [Disks that filled together left a gap in a recording](bug-disks-that-fill-together-leave-a-gap.md)
- [Empty disks begin a second cluster beside the first](bug-founders-begin-again.md)
- [Erased posts returned from a relay that was away for a week](bug-erased-posts-return-after-a-week.md)
- [Every WHEP player and WHIP encoder was reported as frozen for its whole visit](bug-guests-are-reported-as-blocked.md)
- [For a moment after a heal, answers lacked what the other side had acknowledged](bug-stale-answers-at-a-heal.md)
- [Founders waited for the pod that stopped last, and only their logs named it](bug-founders-do-not-name-the-last-pod.md)
- [Four answers to an operator left out their cause](bug-answers-that-leave-out-the-cause.md)
- [Full disks left a gap in a recording, which a restart then hid](bug-full-disks-leave-a-gap.md)
- [Going live now and then gave the stage to the backup](bug-going-live-gives-the-backup-the-stage.md)
- [Going live or backstage listed a source whose sender had left](bug-going-live-lists-a-source-that-left.md)
- [Going live with slides could lose the floor](bug-going-live-with-slides-loses-the-floor.md)
- [In a shared bucket, an earlier release's recordings can be any cluster's](bug-old-recordings-belong-to-every-cluster.md)
- [In a spotlight, or if it is quiet, a dead `ingest` keeps the floor from its subject's other feed](bug-a-spotlight-holds-a-hung-ingest.md)
- [In an intranet page, a reload put people out](bug-a-framed-reload-forgets-all.md)
- [In an upgrade from a release that polls, a brief source comes in a meeting of its own](bug-a-poller-misses-a-source.md)
- [In Firefox a seek to a recording's end never ended](bug-a-seek-to-the-end-never-ends.md)
- [Incomplete and upgraded recordings kept all that was muted beyond a cut](bug-an-upgrade-never-erases.md)
- [Keyframes overflowed an office's line that had narrowed](bug-keyframes-overflow-a-narrowed-line.md)
- [Last quarter's ending lapsed, and took this quarter's questions](bug-a-generation-runs-backwards.md)
- [Nobody could sign in where the userinfo endpoint refuses](bug-userinfo-refusal-stops-sign-in.md)
- [Of two pins with one version, the wrong one stood](bug-two-pins-of-one-version.md)
- [Once the relay of `--url` had died, no encoder could get on air](bug-ingest-forgets-the-relays.md)
- [One bad disk stops posts and leaves on sound relays](bug-one-bad-disk-stops-the-rest.md)
- [One bad sector in a log kept a relay from starting](bug-a-bad-sector-stops-a-start.md)
- [One cluster listed and deleted another's recordings](bug-two-clusters-share-a-bucket.md)
- [One cut-off relay expired a meeting that was in use](bug-a-cut-off-relay-expires-a-meeting.md)
- [One dead HTTP/2 connection kept a withdrawn key good, and stopped webhook events](bug-a-dead-connection-is-used-again.md)
- [One flipped bit shortened every copy of a recording](bug-a-flipped-bit-shortens-every-copy.md)
- [One unanswered request for keys ended sign-in on a relay](bug-one-hung-fetch-ends-sign-in.md)
- [One viewer's views stopped an office's media](bug-unlisted-wants-displace-listed-ones.md)
- [Over a thin trunk, a lost copy was never made again](bug-a-copy-never-advances-over-a-thin-trunk.md)
- [Relays that had only lost their data founded a second cluster](bug-a-cluster-is-founded-twice.md)
- [Replacing disks by the manual lost seconds of a live recording](bug-replacing-disks-loses-seconds-of-a-live-recording.md)
- [Replacing disks one by one destroyed recordings](bug-new-disks-destroy-recordings.md)
- [Room for recordings was measured on the wrong volume](bug-a-full-recordings-volume-goes-unseen.md)
- [RTMP cut off feeds that ffmpeg can play](bug-rtmp-cuts-off-codecs.md)
- [Seconds after a heal, a relay still denied an acknowledged mute](bug-a-minoritys-ruling-spreads-slowly.md)
- [Sign-in refused keys and claims that `token_issuers` takes](bug-sign-in-reads-keys-and-claims-its-own-way.md)
- [Somebody who was taken off the access list could still join](bug-a-token-outlives-the-access-list.md)
- [Survivors refused WHIP and WHEP for good, and a cut-off player froze](bug-guests-on-a-stranded-relay.md)
- [systemd gives up after five failed starts](bug-systemd-gives-up.md)
- [Text on its way was invisible, lost at a reload, or posted twice](bug-text-on-its-way.md)
- [The console called a hung relay well, and opened the wrong person](bug-the-console-misleads.md)
- [The first region cannot come back from no relays](bug-the-first-region-cannot-return.md)
- [The first region's last member admitted a removed person as it returned](bug-the-first-regions-last-member-serves-too-soon.md)
- [The Go client gave up a session that had been acknowledged](bug-a-client-gives-up-an-acknowledged-session.md)
- [The head count was wrong for 20 s after a quick restart](bug-count-after-a-quick-restart.md)
- [The judge missed a withheld tile behind a second that it excused](bug-an-excused-second-hides-a-withheld-tile.md)
- [The lab blamed a relay for a foreign SSRC](bug-foreign-ssrc-alarm.md)
- [The lab's attendee lost track of a sender that had two sources](bug-the-crowd-loses-a-senders-later-source.md)
- [The last backstage sound on a long line went live](bug-a-long-line-carries-the-rehearsal.md)
- [The last member returns as a second cluster](bug-the-last-member-is-a-second-cluster.md)
- [The library announced no item that was posted just after the join](bug-an-early-post-is-not-announced.md)
- [The lip sync test failed on two or three cores](bug-lip-sync-test-fails-when-busy.md)
- [The lobby hid a meeting's only recording while that was out of reach](bug-a-lobby-hides-an-unreached-recording.md)
- [The lobby started devices at a host's press, and kept old news](bug-the-lobby-checks-once.md)
- [Relays without `webhook` reported no meetings, and made the last one with it hang](bug-webhook-on-some-relays.md)
- [The manual's rotation emptied a key file that had a blank line](bug-rotation-empties-a-key-file.md)
- [The next meeting of a name listed a camera of the one that was ended](bug-ended-meeting-leaves-a-camera.md)
- [The page lost what was clicked as its relay died, and could not join without that relay](bug-page-in-a-failover.md)
- [The page played an earlier recording, and other faults of its offers](bug-the-page-offers-the-wrong-recording.md)
- [The page showed a speaker's dead camera for 18 s after she had rejoined](bug-dead-camera-after-a-rejoin.md)
- [The page stayed on a dead encoder, though its backup had the floor](bug-the-page-ignores-a-backup.md)
- [The player stopped for good after ten minutes](bug-the-player-stops-after-ten-minutes.md)
- [The recorder reordered two slots' packets, and blamed the relay](bug-the-recorder-reorders-two-slots.md)
- [The report gave a captioner the role `audience`](bug-a-captioner-is-reported-as-audience.md)
- [The second of two quick slides was sometimes never shown](bug-a-quick-slide-is-not-shown.md)
- [The sessions of a dead region have every change refused](bug-a-dead-cell-refuses-every-change.md) **Open**
- [The side panel said what was no longer so, and had dead ends](bug-the-panel-keeps-old-news.md)
- [The simulator was kinder than the relay](bug-the-simulator-was-kinder.md)
- [The simulator's judge of rulings excused too much](bug-the-history-excused-a-held-up-write.md)
- [The status leaves settings and stopped relays out](bug-the-status-leaves-settings-out.md)
- [The test of padded packets failed on a busy machine](bug-the-padding-test-missed-a-stop.md)
- [The webhook's tests now and then crashed the race detector](bug-the-race-detector-crashes-in-a-bubble.md)
- [Three answers that misled after a meeting](bug-what-a-latecomer-is-not-told.md)
- [Three ways in which a notice came after 3 s](bug-three-late-notices.md)
- [Too many relays on a core lose their links](bug-too-many-relays-lose-their-links.md) **Open**
- [Trees stay for 3 to 6 s on a trunk whose delay climbs](bug-trees-stay-on-a-lagging-trunk.md)
- [Two `ingest` feeds of one subject are both heard](bug-two-ingests-are-both-heard.md)
- [Two changes on one version were both confirmed](bug-two-changes-on-one-version.md)
- [Two holders that left together lost `recording.ready`](bug-leavers-lose-recording-ready.md)
- [Two links share a trunk for a moment](bug-a-replaced-gateway-goes-on-sending.md)
- [Two links share a trunk in a partition](bug-two-links-after-a-partition.md)
- [Two meetings that ended in one cut shared their lists for good](bug-two-endings-in-a-cut.md)
- [Two pins that had waited took effect in the wrong order](bug-late-pins-out-of-order.md)
- [Rare faults of a relay that is stopped now and then](bug-stops-cost-a-link-its-media.md) **Open**
- [Two regions showed different speakers after a session was continued](bug-a-continued-speaker-splits-the-floor.md)
- [Two restarts counted part of a visit twice](bug-two-restarts-repeat-a-visit.md)
- [Two sources drew one id, and one's picture had the other's name](bug-two-sources-draw-one-id.md)
- [Two tests measured the machine](bug-two-tests-measured-the-machine.md)
- [Two webhook reporters outbid each other, and nothing ended](bug-two-webhook-reporters-fight.md)
- [Two who begin to speak together, far apart, both get the floor](bug-two-far-voices-both-get-the-floor.md) **Open**
- [Typing a message turned on the microphone and the camera](bug-typing-turns-on-the-microphone.md)
- [Under a deep quota pictures stopped with no notice, and saved sessions were refused](bug-no-notice-under-a-deep-quota.md)
- [Under a quota, a trunk was taken for half of its capacity](bug-stopped-sender-halves-the-estimate.md)
- [Viewers in an office were not told of a pin](bug-an-office-is-not-told-of-a-pin.md)
- [Viewers with no header extension got damaged video](bug-plain-viewer-damage.md)
- [Voters give up their leave, and take the majority along](bug-voters-give-up-their-leave.md)
- [Webhook events were lost when the reporter's region restarted, though a deputy had them](bug-restarted-majority-forgets-webhooks.md)
- [Webhooks stalled for good when the reporter restarted behind a long queue](bug-webhooks-stall-behind-a-long-queue.md)
- [What a person did as their relay died was lost](bug-requests-lost-in-a-failover.md)
- [What lost disks beyond a cut had recorded is not named](bug-a-loss-beyond-a-cut-is-not-named.md)
- [What stopped during a failover stayed listed for 20 s](bug-source-outlives-a-resume.md)
- [What was muted beyond a cut stayed in the stored pieces](bug-a-muted-voice-stays-in-stored-pieces.md)
- [When a trunk was squeezed, a medium tile got nothing for a second](bug-a-squeeze-stops-a-medium-tile.md)
- [When all relays restart during a cut, Go clients land beyond it](bug-a-restart-scatters-clients.md) **Open**
- [When every relay was stranded, clients took the farthest](bug-last-resort-is-the-farthest.md)
- [When two webhook outboxes met, one was dropped whole](bug-two-outboxes-meet.md)
- [While a spotlit person's camera was off, viewers had different stages](bug-a-spotlight-with-no-camera.md)
- [With 65 canvases the browser library showed nothing](bug-too-many-canvases.md)
- [A paused recorder called its recording incomplete](bug-a-pause-passes-for-a-stuck-disk.md)
- [With a hung disk, a provider's withdrawn key stayed good](bug-withdrawn-key-on-a-hung-disk.md)
- [With one relay cut off and its partner's disk lost, reads gave no warning](bug-one-holder-away-and-one-wiped.md)
- [With one relay of three down, restarting a second stopped all rulings](bug-a-restart-stops-all-rulings.md)
- [With two providers, a removal was acknowledged and did not hold](bug-two-names-disagree.md)
- [With two token issuers, the page did not know its own user](bug-the-page-does-not-know-its-user.md)
