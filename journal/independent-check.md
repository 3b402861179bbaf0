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
| `internal/link`: two bytes of pad length in a region; new tests | Yes. The byte count is still exact, and unchanged on trunks. |
| The edge's `viewer_test.go`, `world_test.go`, `TestResume` and `shard_test.go` | Strict as they stand: order, counters and decodability are checked on each packet. Their first drafts are not in the history, so we could not compare. |
| The browser tests' pure colours; TURN set on every relay | Yes. The colours are further apart at the same tolerance, and the viewer may still use only TURN. |
| `Event.Stated` | Yes. A planned event resolves as before, and no audit indexes the scenario directly. |
| A need that comes ahead of its entry, in `cascade/keyframe.go` | Safe. Nothing is served without an entry, and an entry of another incarnation clears the need. |
