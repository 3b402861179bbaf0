# A fifth independent check

**Problem.** Thinning, keyframe messages, the bell, refills, keepers of rulings, a new estimator and new shedding all came after [the fourth check](fourth-check.md).
The lab's judge gained excuses beside them. So a model that had written none of it checked the promises from outside, and reviewed the changes to existing tests.

## Set-up

The recorder is that of the fourth check. It shares no code with the product and is not kept here. Twelve relays form a ring of four regions, with 8 senders and 110 viewers, half of whom listen. These are new:

- Six senders have three temporal layers. The recorder assembles frames and follows what each needs, and a thinned stream must have a notice.
- Four senders take keyframe messages, and two of those lose 2% of their upload. A message counts as a request.
- A ninth of the viewers are on lines of 0.8 to 2 Mbps with a queue of 100 ms. Only overflow is judged for `base_last` there.
- A second crossing of a trunk is allowed only if the first arrived after its gateway was killed.
- Three scenarios of rulings also ran on three regions of seven relays, where some relays are no keepers.

## Results

`04590ba` ran 27 scenarios with 158 faults, once each with seed 2, five at a time on 32 cores. The recorder never stalled or dropped a packet. Bold figures are breaches.

| Promise | Checked |
|---|---|
| `one_copy`: packets on trunks | 5.9 million. 716 were copies, all just after a kill, and at most 1.9% of a trunk's 3 s. |
| `no_loops`, and no second arrival at a live relay: hops | 16.4 million |
| `ordered_once`: video, sound | 39 and 7.7 million. 135,000 frames played thinned. |
| `acks_survive` | 14,261, of which 1,735 were resumes with the token alone |
| `resume_3s`: slots at each fault | 66,960; **17**. The longest wait without throttles and squeezes was 2.79 s. |
| The same for sound | 8,370; **1** |
| `keyframe_rate` | 16,896, of which 4,119 were messages; 1.071 s apart at least |
| `base_last`: overlapping seconds on squeezed trunks and thin lines | 84,285; **5** |
| `explicit_refusal` | 325,066; **20** |
| [No backlog plays](../docs/architecture.md#one-copy): packets | 47 million |
| [Rulings](../docs/moderation.md), and [expired tokens](../docs/protocol.md#failover) | 1,083 and 31 |

## Findings

| | Fate |
|---|---|
| 1. All relays are throttled to 25% at once, which is as little as 1.5 ms in 100 ms. Some fall silent, their clients leave, and no relay takes them for up to 10 s. Every breach but `base_last` is from this one fault. One relay at 25% broke nothing. | **Open.** The recorder's clients are less patient than the product's: they hang up after 0.6 s of silence, and wait 0.5 s for a `hello`. |
| 2. Base packets overflow a thin line while higher layers are sent. Four times it was the first second that is judged after a client connected, with 4 to 56 packets. Once it was on a 0.8 Mbps line during another relay's pause. | **Open**, and not traced. |
| 3. With all relays at 50%, a relay with 2 to 3 ms in 100 ms stops the stage and sound, with a notice. The lab allows that only below 50%. On `573eb82` and a busy machine, the recorder's one run and both of the lab's showed it. One of those also refused two saved sessions. | `088a2cc` and `42ffff8` give viewers up later. On `04590ba` it did not come in two faults of the recorder, nor in three seeds of the lab. [It remains a known breach](../README.md#known-issues). Links now hold, which they did not in the fourth check. |
| 4. The Go client's first join follows `prefer` to a relay whose `hello` says `apart` or `starting`. The browser library does not. | Fixed in `d752419`, which changes no relay. Both clients pass the lost cases, and the lab passed `crash-kept-disk.yaml` on it. |

## False alarms

Each was the recorder's mistake, and was corrected before the run above.

| Alarm | Cause |
|---|---|
| Resends that nobody had asked for | They came on the slot's own stream, where the recorder looked for no report. Each matches one. |
| Frames 3.5 s old | They were repairs that the client had asked for, of a replay from the cache. |
| A client without a relay for 10 s at 50% | It never tried `last_resort`. |
| A stopped tile with no notice | The notice named the tile's next source. |

## Planted bugs

| Bug, built in with `go build -overlay` | Caught by |
|---|---|
| A sender is asked by message and by RTCP at once | The lab: `keyframe_rate`, 81 times |
| A stream is thinned with no notice | The lab: `explicit_refusal`, 8 times |
| The relay swaps one packet in 2,000 with the next | The lab: `ordered_once`, 33 times, in spite of [its excuse for the kernel](packets-that-the-kernel-reorders.md) |
| A refill covers two round trips, so it repeats what the gateway had read | Only the recorder, 7 times. The copies were 1.2% of the trunk, which `one_copy` allows after a fault. |
| A refill is free, and covers 30 round trips | Not by the lab, for the same reason: it sent no more than the last. Nothing else ran it. |

The last two ran before the final commit. The same scenario passes with no bug. The recorder's own checks caught all 13 faults that were planted in a record.

## Changed tests

| Change | Verdict |
|---|---|
| A late packet with the earlier kernel date is no resend | As strict. It must fill a gap, and fit between its neighbours. |
| A report of a number that never reached the lab allows a resend | It allowed one of any packet, even a delivered one. Now only of one that the client may lack. |
| A near end is not blamed for another relay's higher layers across a cut | It also excused a relay that had the base layer. Now it does not. |
| `enters_once` excuses a copy for a dead process across a trunk, and scenario files no longer want zero copies | As strict as refills allow. Every other copy still counts. |
| A join waits for a lowered slot | Stricter. |
| A crowd that is behind puts off clients with nothing to report | The limits of a valid run are the same, and NACKs' lag is now reported. |
| Beside a download a line must use 40%, not 50%. A burst of work is 200 ms, not 400. | Weaker for no need. Both pass at the old limits, which are back. |
| The ledger's test cuts only relays that have fetched the meeting | It could have cut none. It now fails then. |
| The governor's deepest quota is 30%, not 23%, and one pause of 1 s is no longer a case | Weaker. At 23% it runs 1 s late in that model. |
| A hung gateway's gap may be 400 ms, not 300 | Weaker, [by design](a-gateway-that-hangs.md). Both limits are from this round. |
| A test of the floor's keyframe has lossless trunks | Right. With loss it fails 8 of 200 seeds, both at `b0c024c` and now. |
| Placement cases moved to shared transcripts | Three were lost, and two of them showed finding 4. All are back. |
| The browser's test of padded packets has a stutter and a second camera | As strict, with the same limits. It fails when the relay does not pad. |

The other changes follow a rename, a new rule or a deleted mechanism, or are stricter. They were read, not mutated. The other browser tests' changes were judged from their authors' notes alone.

## Whole machines

`8c69474` ran six relays on five machines, in two regions with no added delay. A sixth machine ran `trunkline load`, built to count the resumes that it checks.
Each attendee changed its view five times a second, or once in the last row but one. A power cut loses unsynced writes.

| Faults, one run each | Attendees | Changes acknowledged | Resumes that found their view | Refused as `no_quorum` |
|---|---|---|---|---|
| Power cuts of three single machines, then of all five, twice | 60 | 22,886 | 218 | 12 |
| Five partitions of 5 s: a relay from relays, from everybody, one way out, one way in, and region from region | 60 | 19,787 | 57 | 0 |
| One and then two disks of a cell at 10 operations a second, and later filled; each time a power cut of all | 60 | 27,126 | 206 | 6 |
| Two disks of a cell full for a minute, then a power cut of all | 180 | 46,915 | 257 | 0 |
| A region goes dark for 15 s under 0.65 Gbps. After its return, each machine of the other loses power in turn. | 300 | 19,289 | 470 | 153 |
| As a control, a power cut of all with a build that does not sync | 60 | 6,592 | None: all 66 were refused as `ended` | 0 |

No resume found an older view, and no session was lost. `load` does not know of faults, so it counts each `no_quorum` as a breach, and only the fourth run passed.
Those that its reports date came while most of a cell was out. So did its 17 pictures that stood for over 3 s: with all relays off, or the only trunk cut.
None stood that long when the region was lost. The fourth run was added because only one disk's log had run out of room in the third.

## Upgrading

Both ran on 21 relays with 60 viewers, to `04590ba`. The `watch` program of `1f9a429` played before and after, with a token from the older relay. That release's starter file passes `check`.

- Relays of `1f9a429` were killed, and these started on their data directories and cluster file. Every session had its view, and a removal and six endings held on every relay.
- Relays of `b0c024c` were drained and replaced one at a time, with four removals, a crash and a pause midway. Every ruling held, and pictures waited 2.95 s at most.
  The exception was one tile on a 0.8 Mbps line, stopped with a notice for up to 36 s while its viewer was still on an old relay. That line barely fits its base layers and sound.

**Not checked:** browsers, WHIP, H.264, random loss or policers on viewers' lines, a viewer's overlapped hand-over, spare connections, visit records, identity providers, reloads and stepped clocks.
