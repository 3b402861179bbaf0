# A fourth independent check

**Problem.** Tickets, link version 4, shedding for CPU, lost disks and expired tokens all came after [the third check](third-check.md), and the lab's judge was
rewritten beside them. So a model that had written none of it checked the promises from outside, twice, and reviewed every change to an existing test.

## Set-up

The recorder shares no code with the product and is not kept here. It follows [the protocol](../docs/protocol.md) and [the link header](../docs/links.md).
Twelve relay processes form a ring of four regions. Every link passes its proxy, with trunks of 20 to 60 ms and 1% loss. Eight senders have three layers and a microphone.
110 stock pion viewers change their view every 2 s, and half of them listen. Nothing is filtered before it is recorded, not even by SRTP.

Its 22 scenarios, 21 in the first round, have kills with kept, empty and old disks, with a closed port or a silent one; pauses of 0.3 to 17 s, also with clients that stay; stutters; cuts of a relay, a pair or a trunk,
also one way; squeezes with and without a detour; drains; throttles; rulings through crashes and behind a cut; and a meeting whose tokens have all expired.
Two ran at a time on each of two 8-core machines. The checks caught all 13 faults planted in a record; none was planted for `base_last` or tokens.

## Results

The first round ran seed 1 on `0679fc3`, with 132 faults. The second ran seed 3 on `ce1b837`, after the last fixes, with 138. Each scenario ran once in each. Bold figures are breaches.

| Promise | First round | Second round |
|---|---|---|
| `one_copy`: packets on trunks | 5.1 million; about 1,100 copies, all just after a kill | 4.2 million; no copy at any time |
| `no_loops`, and no second arrival at a relay: hops | 13.3 million | 11.2 million |
| `ordered_once`: video, sound | 37 and 7.0 million | 38 and 7.1 million |
| `acks_survive` | 9,744 | 12,994 |
| `resume_3s`: slots at each fault | 55,000; **94** | 61,160; **155** |
| The same for sound | 6,875; **81** | 7,645; **6** |
| Longest wait for a picture and for sound, without throttles and plain squeezes | 2.63 and 1.07 s | 2.43 and 1.27 s |
| `keyframe_rate` | 13,164; 1.066 s apart at least | 13,508; 1.068 s |
| `base_last`: seconds on squeezed trunks | 943 | 932 |
| `explicit_refusal` | 279,258; **17** | 294,344; **42** |
| [No backlog plays](../docs/architecture.md#one-copy): packets | 44 million | 45 million |
| [Rulings](../docs/moderation.md): roles, mutes and removals | 564 | 566 |
| [Expired tokens](../docs/protocol.md#failover) | 31 | 31 |

Between them, seed 2 on `528aa5e` broke the same promises in the same place, and nothing else.

## Findings

| | Fate |
|---|---|
| 1. With all relays throttled to 50% at once, pictures and sound stop for up to 10 s, often with no notice. Every breach above is from this one fault. Each relay was using under a tenth of a core. They call themselves stalled, lose links and move trunks. One throttled relay broke nothing, down to 30%. | **Open**, and not traced. The lab shows it too, with `acks_survive` besides: the layout above, 110 attendees, sound, and `throttle: all, to: 50%, for: 10s`. |
| 2. A keyframe request is repeated about 16 ms apart as the same SRTCP packet. The rounds count what passes pion's replay check. With that check off, 357 of 563 requests in a calm run break `keyframe_rate`. | The copies [were removed](repair-on-the-last-mile.md) after this check, and so was the simulator's replay filter. |
| 3. A speaker who also watched had its sources ended by a drain's hand-over. The project's own test found this. | Fixed in `4f8cd92`. A scenario that was added for it had 523 false ends before, and none after. |

## False alarms

Each was the recorder's mistake. The second round ran with all of these corrected.

| Alarm | Cause |
|---|---|
| Hundreds of resends that nobody had asked for | Pion had named them in transport-wide feedback. The lab allows that, but two pages of the manual said NACK alone, and were corrected. Each resend is now matched to a report of its own. |
| Frames up to 3.9 s old, and once 10 s | A new source starts with a replay from its cached keyframe. Those are set apart, also when a follower gets them just before the news of the switch. |
| `no_quorum` for a session that had left | The probe used one resume token twice and connected no media, so [it waited](../docs/protocol.md#failover). With media it is told `ended`. |
| Copies were 59% of a trunk | The window was cut short by the restart, to a tenth of a second. |
| `unreached` named a live relay | Its gateway had been cut off at that instant, and it had not answered in 0.7 s. The check now wants only that the cut relay is named. |

A squeeze of one trunk no longer tested `base_last`, since routes now go round it. A scenario that squeezes both trunks of a region was added.

## Changed tests

| Change | Verdict |
|---|---|
| A cut may take a keyframe | Tickets that enter a cut are lost, so it must. The bound covered only the high layer, and now covers each. |
| A gateway's death at the far end may take keyframes | It must, since nothing crosses a trunk again. Two bounds were dropped with that. The gap's still held and is back, and each death may take one keyframe. |
| A lossy path may cause a keyframe request | Chromium's does, before its first frame. It was allowed at any time, and now only then. |
| The store's simulation excuses a cell with most of its disks lost or never filled | Weaker, with cause: a new disk looks like a lost one. 13 of 400 seeds need it. It covered 14% of sessions, partly by taking a busy disk for a lost one, and now 12%. |
| A starved shard may send the stage's base layer | Right, and it now must play all four sources. Its tiles get a tenth of their frames with no notice, which no test judges. |
| Faults at both ends of a trunk became pauses | A crash is now noticed sooner than the test's window. It has both again. |
| A trunk's loss was taken out of a test of control bytes | Right. Loss moved the figure by 9 to 18 kB either way, against a limit of 3 kB. |
| The lip sync test's speakers no longer watch or draw | As strict. Its first workload passes with enough cores, and the lighter one fails when nothing is held. |
| `one_link` excuses a drain | Both links now carry by design, and `enters_once` still allows no copy. |
| The judge excuses `no_quorum` with one of two relays out | Wider than "several relays out together", and unavoidable with two disks. Before, it never judged `no_quorum`. The stall and lag tests still do not. |
| The judge's matching of resends | No looser: each still uses up a report. |
| `enters_once` excuses a copy for a dead process inside a region | As strict as the new rule allows. Every copy on a trunk counts. |
| The simulator's sender drops replayed SRTCP | True of real senders, but it hides finding 2 from `keyframe_rate`. |
| A browser test skips lost sound just after a stop | Right, since stale sound is dropped. Video is as strict. |

The other changes, up to `3142e64`, follow a rename, a new rule or a deleted mechanism, or are stricter. They were read, not mutated. The limits of new tests were not reviewed, and none holds the stage's share under a throttle. Every seed of the old regression tables is kept as a scenario file.

## Upgrading

Three relays of `1f9a429` were killed, and these started on their data directories and cluster file. A removal still held, the old tokens opened the meeting, and the old `watch` program
played on. Its source also builds and plays. The changelog lacked one step, for `trunkline check` and a region with no trunk.

**Not checked:** browsers, WHIP, H.264, thin or lossy last miles, a viewer's overlapped hand-over, reloads, power loss, several machines, and more than 110 attendees.
