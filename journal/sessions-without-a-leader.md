# Sessions: a quorum with no leader, on disks that may be old

**Problem.** An acknowledged change must survive any one crash, a displaced attendee has 3 s to play again, and a
relay may come back with an empty or old disk without knowing it. An election would spend much of those 3 s.

**Chosen.** Each session is a Paxos register. Its home is the only writer, so a change is one round trip and one
grouped sync; a resume is two. The epoch is the resume token's counter and a tie-break, so a relay that wakes up
with a stale join cannot fence the present home, and the counter is known before any quorum answers.

## Options, by argument rather than measurement

| Question | Options | Choice and reason |
|---|---|---|
| Cell size | 3; 5; up to 5 | Up to 5. A restarted member of 3 needs both others, so one dead relay and one restart stop the cell. 4 and 5 go on. |
| That stopped cell of 3 | refuse all; trust the disk; trust per key | Per key: a process has forgotten nothing about a key that is younger than itself. New joins work, older sessions are refused. |
| A cluster of 2 | refuse everything after a crash; one answers reads | One answers reads. Both disks have every acknowledged write. Reads are then not linearizable, only never older than the last acknowledgement. |
| Lease time | wall clock; each relay's uptime; a shared age | A shared age: monotonic running time, saved with each commit, raised to any fellow member's. A wall clock that jumps ends or revives sessions, and uptime gives an old disk fresh leases. |
| An answer from before a restart | vectors of boot ids; time since the last recovery served | The time. Random boot ids have no order, and comparing them costs a round trip at first contact. It assumes that monotonic clocks run within a factor of two of each other. |
| Damage in the middle of a log | skip the frame; discard the log | Discard. The frame may have held a tombstone, and the cell restores the rest. |

## Evidence

20,000 seeds of the simulation (8.3 million calls, half of them refused or unanswered under its faults) passed.
Each guard was then removed in turn:

| Removed | Noticed by |
|---|---|
| The majority | Porcupine, seed 0 |
| The recovery merge | Porcupine, seed 0 |
| Only the wait for that merge | Porcupine, seed 54 |
| Sync before answering; the promise; the shared age | the simulation's first 36 seeds |
| Discounting answers from before a restart; reading again after a lapsed lease | scripted tests only |
| Checking that a key is younger than the process; refusing a spent lease | nothing, until tests were written for them |

So the random faults are too coarse for the narrow races, and the scripted tests are not redundant.

## Cost

`BenchmarkSwitch`: 48 stores in one process on one ext4 disk, 12,000 changes within 30 ms, on a 32-core machine
that was running other work. In simulation a relay sends 177 packets and syncs 8 times for such a burst.

| Version | CPU per change | Allocated per burst | p50 | p99 |
|---|---|---|---|---|
| First | 50 to 52 µs | 102 MB | 18 ms | 71 to 84 ms |
| First, on tmpfs | 43 µs | | 14 ms | 63 ms |
| Buffers reused | 34 to 36 µs | 38 MB | 7 ms | 37 to 65 ms |

The wrong guess was that the shared disk made the tail. tmpfs hardly helped; allocation did. Sending to a bare
majority first would save two fifths of the writes, but waits for the slowest of three instead of the third of five,
and was not built.

Preallocating the log was dropped after a probe beside a 48-relay run: a 3 kB append and sync took 1.0 ms at p50 and
5.8 ms at p99, and an overwrite 0.8 and 5.3 ms.

On real processes, the acknowledgement's excess at p99 was 22 to 24 ms with 20 attendees on one or two relays, and 172 ms with
cells that borrow across trunks of 60 and 160 ms round trip. The 48-relay runs were void, on a saturated machine.

## An abandoned resume ended live sessions

A client may use one token on several relays in turn, so their claims have one counter and differ by a random bid. If it gave up on a relay that was cut off, that
relay kept its own promise. The live holder saw a higher bid there, and when one of its writes later timed out it took that as proof that the session had moved.
[The independent check](independent-check.md) lost 10 of 20 sessions that way. Our own simulations had not noticed.

Now only a majority of rivals, or a higher counter, ends a holder, and the same run loses none.

### Winning the vote back

The stale promise still cost that member's vote, so a cell of three refused changes with one relay down.

| Option | Outcome |
|---|---|
| The holder outbids every rival at once | Not built. Of two tries with one token, the abandoned one could fence the live one. |
| A member forgets a promise after a while | Not built. A slow claim could then be counted on a promise that no longer holds. |
| Only a holder whose client is known to have the next token outbids, and only after 0.2 s without a majority | **Chosen.** Media that comes up shows that the `answer` arrived, and after that the client uses the next counter. |

An application can still give an older token to a second client while the first lives. So a holder that claims again ends if it finds a write under a later epoch than
its own. The first version checked that only in a claim that it began for the purpose. A holder that had been cut off for a whole lease was claiming already, and put
its old view over an acknowledged one. Reading the code found that, and it now has a scripted test.

### A join that is read late

The independent check then lost five sessions in two runs. Each client had sent a resume, hung up before any answer, and resumed again with the same token. The relay handled the
first join after the second: four times on one relay, within 0.1 s, and once on another relay, which had been starting and read nothing for 0.9 s. The later claim won, at once
or by its random bid. The order is inferred, since no log shows it. Three relays in one process, given 600 such pairs of joins, lost 6 sessions; with the change below they lost none of 6,600.

| Option | Outcome |
|---|---|
| Order a relay's joins by when their connections opened | Not built. It does nothing for two relays. |
| Look for a closed socket before a resume | Not built. A proxy hides it, and the hang-up may be just behind the join. |
| The live holder outbids a majority of rivals too | Not built. It and a second client with the same token could each end the other. |
| A first bid displaces nobody with its counter, until its client's media is up or 0.4 s have passed | **Chosen.** Members only refuse more, which Paxos allows. A resume with no rival waits for nothing. |

The 0.4 s have since [gone](lost-disks-and-late-resumes.md). They were for clients whose media never comes up, and left a claim time before the 1 s at which one that has found nothing is refused.
The same late join also took a live sender's keyframe requests, since both had one incarnation. A sender now gets them from its first packet on.
