# An independent check

**Problem.** The lab was written with the product, and runs on one machine. So the promises were checked again
with a recorder that shares no code with the lab. It was a throwaway, and is not in the repository.

## Set-up

Nine relays on nine virtual machines of 3 cores, in three regions. Round trips of 40, 50 and 120 ms, 1% loss each
way, MTU 1,500. On seven more machines, the public Go client: 6 senders of three layers, a new speaker every 2 s,
and 301 attendees with a stage and three tiles, who change view every 2 to 3 s. A quarter of them resume in a new
client with their token alone. Six more clients a second join, leave, and later try to come back.

Each frame had our own tag and checksum. Signalling was read off the TCP stream. Each relay's link and media ports
were captured on its interface, with no capture drop.

- **Plan A**, 188 s: a trunk at 2 Mbps; a last mile at 1 Mbps; a kill; a pause of 4 s; a power loss; a relay, a region and a
  trunk cut off; two clocks an hour wrong while a third relay loses its disk; a drain; two disks at 20 operations a
  second and a kill; power lost on all nine. Power loss drops unsynced writes.
- **Plan B**, 128 s: a trunk at 1 Mbps and a kill; one-way cuts in a region and on a trunk; a pause of 450 ms; a machine gone
  silent; a trunk with 8% loss, reordering and duplicates; all disks slow; power lost on two relays of a cell of three.

To see that the recorder can fail, we ran a build with no `fdatasync` through a power loss. No session could resume.

## Promises

| Promise | A, at 1afcc12 | B, with the fix below | A again, at 7a9e710 |
|---|---|---|---|
| No packet crosses a trunk twice | 0 of 244,468, faults included | 0 of 165,496 | 0 of 245,741 |
| No loops | held; see below | held; see below | held; see below |
| At most once, in order, intact, decodable | 0 wrong in 15.3 million packets | 0 in 10.4 million | 0 in 15.3 million |
| First transmissions are in order on the wire | 0 wrong in 15.1 million | 0 in 10.4 million | 0 in 15.1 million |
| An acknowledged view survives | 919 resumes, none older | 441, none older | 927, none older |
| A session that left stays ended | 1,085 left, none came back | 750, none | 1,083, none |
| Media resumes within 3 s | worst 2.2 s | worst 2.2 s | worst 1.9 s |
| The same, once all nine start again | under 2.3 s | | under 2.3 s |
| Keyframe requests 1 s apart | least 1,074 ms | least 1,069 ms | least 1,073 ms |
| Base layers go last | at 2 Mbps they kept their rate, and higher layers fell by 80% | at 1 Mbps no higher layer was sent after the first second | as in the first run |
| Each request gets one reply within 3 s | 42,552, slowest 2.1 s | 29,741, slowest 2.4 s | 42,101, slowest 1.9 s |
| A notice for 3 s lowered or without media | 78 and 258, all told | 137 and 0, all told | 68 and 368, all told |
| docs/sessions.md: with no majority, `no_quorum`, and media goes on | | held | |
| docs/changes.md: a drain moves clients and trunks | held, with gaps of up to 1 s | | held, up to 0.8 s |

Gaps of over 3 s came only where the source had no path, with a notice, and while all nine relays were down.

**Not checked:** sound, browsers, WHIP, TCP, TLS, moderation, reloads, the API, limits under overload, any speed
figure, and more than 301 attendees. `base_last` was read from counts per second, on one trunk; on the last mile we saw only that one
attendee did not freeze. Tokens were valid on both wrong clocks. We did not match trunk headers to senders' packets.

## What broke

In the first run of plan B, 3 attendees lost their sessions for good. Each `answer` replaces the resume token. While their
cell had no majority, `client.Join` got several answers, ran out of time, and returned an error without the newest token. Each retry
with the old one was refused as `superseded`. `Join` now returns an `InterruptedError` that has the token. With the recorder
using it, 13 such joins timed out in the next run, and all 301 sessions came back. A client that fails over by itself was never affected.

In that first run a trunk at 1 Mbps also shed base layers: 29 streams froze for up to 4.9 s, with a notice and no higher layer crossing.

## What only looked broken

- When a route changed, a relay could get a packet that it had already sent on: 47 and 126 in the runs of plan A. Those that we traced came
  down a second path, over other trunks, and not descendants of the relay's own copy. That is no loop
  [by descent](auditing-links.md#loops-follow-descent), but it would count under the widest reading of `no_loops`.
  [Moving a tree](moving-a-tree.md) tells what was done about it.
- Sorted by time, thousands of packets seemed to return to a region. The machines' clocks were up to 35 ms apart, so some
  arrived before they were sent. Judged with no clock, no packet's trunk crossings form a cycle, in any of the three runs.

## Review of changes to tests and checks

| Change | As strict? |
|---|---|
| The crowd's routine sweeps give way, pause during notices, and are due after 600 ms | For measurements, yes: they use the kernel's timestamps. As a load, **no**: a large crowd's feedback comes in clumps, away from switches, and up to 600 ms late without voiding the run. That may flatter full-size CPU and switch figures. **Fixed** [later](one-loop-to-a-core.md). |
| Acknowledgements and statuses wait for a sweep | Their instants are unchanged. But `last-ack` chose its victim from stale ones. **Fixed** for scenarios that name it. |
| Floor and source notices are answered ahead of waiting media; a member is due from that notice | Yes. Nothing is sent before the notice arrives, it is recorded in its turn, and lateness until then is counted. |
| Feedback every 60 ms, and `TestFeedbackRates` | Yes. Chromium measured 62 ms, and the tolerance is the same. |
| Receiver reports share the feedback's datagram | As many reports, but with 9 slots a third fewer datagrams. We found no measurement that a browser does so. Not fixed; docs/lab.md says so. |
| The crowd has cores of its own; its session checks are spread over 6 s at 12,000 | Yes, if a run lasts 7 s beyond its last crash or restart. The all-hands does. |
| A withheld base layer needs others playing the asked layer or a lower one | Narrower than before, but it is the definition: a higher layer does not show that the base could be decoded. It is blind where nobody else on the relay plays that base. |
| `internal/backbone/link`: two bytes of pad length in a region; new tests | Yes. The byte count is still exact, and unchanged on trunks. |
| The edge's `viewer_test.go`, `world_test.go`, `TestResume` and `shard_test.go` | Strict as they stand: order, counters and decodability are checked on each packet. Their first drafts are not in the history, so we could not compare. |
| The browser tests' pure colours; TURN set on every relay | Yes. The colours are further apart at the same tolerance, and the viewer may still use only TURN. |
| `Event.Stated` | Yes. A planned event resolves as before, and no audit indexes the scenario directly. |
| A need that comes ahead of its entry, in `cascade/keyframe.go` | Safe. Nothing is served without an entry, and an entry of another incarnation clears the need. |

## A second check

A new throwaway recorder, written from the manual and the public Go client before any of the relay's code was read.

### Set-up

Thirteen relay processes in regions of 5, 3, 3 and 2, on one machine. Five trunks of 15 to 75 ms one way, with 0.5% loss, through the
recorder's own proxy. 8 senders, a new speaker every 2 s, and 240 attendees with a stage and three tiles; a third resume in a new client with
their token alone. Six more clients a second join, leave, and try to come back. Every 12 bytes of a frame carry our own number. All signalling
and link packets were recorded, and the RTP headers of a quarter of the attendees. The manual lacks the link header's layout, so we inferred it.

- **Five plans**, 63 faults: kills with kept, empty and old disks; pauses of 0.3 to 4 s; cuts, one-way too; split regions; thin, slow and lossy
  links; drains; a rolling restart; all relays killed at once; and relays starved of CPU and then killed.
- **Random plans**: about 80 overlapping faults in 90 s.

Pinning relays beside busy loops hardly slowed them. At a low priority their median acknowledgement went from about 20 ms to 97 ms or more, which
fits the gathering of saves, and they were killed then.

The checks caught each planted fault. In the record: a damaged, a missing and a repeated frame, packets out of order, an older view, a session
that came back, requests 0.9 s apart, a packet sent back over its trunk, and base overflow. Live: swallowed replies, stalled media, and all disks wiped.

### Promises

The last column is 3defa52, from which 19fad32 differs only in documents. It adds the plan for finding 1. Each plan ran once on it.

| | Five plans, 8eb433f | Two random, cdae7c5 | Five plans and a random one, 3defa52 |
|---|---|---|---|
| Copies on a trunk, in steady state | 0 of 866,760 | 0 of 416,752 | 0 of 1,127,218; 9 at a starved relay |
| Loops, by descent | 0 | 0 | 0 |
| Packets handed up twice or out of order | 0 of 19.3 million | 0 of 8.9 million | 0 of 24.8 million |
| First transmissions out of order | 0 of 4.8 million | 0 of 2.2 million | 0 of 6.2 million |
| Resumes with an older view, or none | 0 of 1,128 | 0 of 1,964 | 0 of 2,101 |
| Sessions that left and came back | 0 of 2,853 visits | 0 of 1,336 | 0 of 3,658 |
| Least gap between keyframe requests | 1,041 ms | 1,038 ms | 1,040 ms |
| Slowest reply | 2.3 s | 2.3 s | 2.3 s |
| Seconds of a thin link that broke `base_last` | 0 of 88 | | 0 of 88 |
| Longest gap in a rolling restart | 0.61 s | | 0.53 s |

Gaps of over 3 s:

- Where no path was left, each with a notice.
- 3.1 s, when all relays were down for 1.1 s of it. In the first column that also left 8 subscriptions with no notice.
- In the random plans, up to 3.8 s, each with `source_stalled`: 20 slots at cdae7c5 and 2 at 3defa52. In the three that we traced, more faults
  had struck within the gap. We did not work out whether a path was left.
- At 8eb433f, 4.8 s with no notice for one attendee, whose new client dialled the relay that had almost no CPU.
- 9e4beb0 changed when saves are gathered, so the plan that starves relays ran once on it too. One attendee of a relay with almost no CPU had up to
  3.6 s with no notice, and another 3.8 s with one. Nothing else broke, and all 111 resumes had their view.

The very first run was starved by other work, with stalls of up to 1.4 s in the recorder, and broke every promise that has a deadline or a rate. It is not
in the table, but it gave findings 1 and 2.

### Findings

| | Fate |
|---|---|
| 1. A resume that its client had given up ended the live session with `superseded`, up to 109 s later. Its promise lay on one relay, and counted when a write found no majority. A plan that cut that relay off, and later paused two others of five, lost 10 of 20 sessions. | **Fixed** in b9b113d: 0 of 20. That relay's vote for the session was [won back later](sessions-without-a-leader.md#winning-the-vote-back). |
| 2. A first join that was refused with `no_quorum` was tried again as a resume, and `Join` failed with `ended`. | **Fixed** in c2c2193: 7 such joins before, none after. |
| 3. Packets enter a region that has sent them on already, down another path. After a cut or a crash a new gateway fetches what its neighbours have. | **Open**, and no loop by descent: 43, 189 and 103 in the three columns, of which 12 and 4 in the first and last were on a trunk that reordered. |
| 4. Packets still reach a relay that has sent them on. | **Open**, likewise: 29, 13 and 83. Of the first and last, 21 and 17 were on the trunk that reordered, 8 followed a change of delay, and 66 came in the random plan. |

**Not checked:** sound, browsers, WHIP, TCP, TLS, moderation, reloads, the API, power loss, several machines, speed, and more than 240 attendees.
Trunk headers were matched to a known source, and 94 to 96% to a packet that some client got, but not to the senders' own. We could not read NACKs, so
not whether each resend was asked for. Keyframe requests were timed at the client's callback. On last miles `base_last` was judged by overflow alone.

### Review of changes to tests and checks

Every change from bced69d to 19fad32 that removes or alters a line of a test, the witness, the link audit or a void rule.

| Change | As strict? |
|---|---|
| The mutant "a packet never goes back" also removed two new waits | **No.** With only the three guards removed, the tests of `cascade` and `sim` passed. **Fixed** in 4bb1963: each guard alone now fails a test. |
| The mutant "a new link starts at the live edge" has a second edit | Yes. The first edit alone fails three other tests. |
| An emptied slot is judged by its last source | Yes. It needs a notice and a true cause. |
| A token-alone client sends an unacknowledged view sooner | Yes. The join's `ack` still has what the cell held. |
| Its marks are stripped only from a resume | Yes. This followed a failing seed, but a fresh join is no resume, and order is still checked across it. |
| Two connections at a drain | Yes. Each keeps its checks, and the seam is checked too. |
| The shaper queues a late packet at the later instant, and waits for calm before launch | Yes. The gap counts as lag, and no limit changed. |
| The audit follows a trunk's ends after a cut, and keeps its backlog in slots | Yes. Any media puts the ends back, and every crossing is judged. |
| The crowd measures each report's lateness, and plays ahead by a last mile's delay | Stricter. A run is void at 400 ms, where 800 ms passed. |
| The simulator's limit on first joins counts from the last one due | Yes. Each join still has 3 s. |
| The guard test resumes twice | Yes. The protocol already let the full list come late. |
| The test for I/O covers every package that is no driver | Stricter. |
| Tests of the shaper, faults and lab on several hosts; `BenchmarkScale`; hands; punctuality; renames | Yes. The assertions stay. |
| The TURN test sets up all six relays | Yes. The viewer may still use only TURN. |
| The browser tests' pure colours | For whose picture is shown, yes. For its colour, **no**: primaries clip, so the real shift that failed 3 of 8 runs no longer shows. It was [fixed later](colour-space.md). |
