# What a switch costs to save

**Problem.** At each change of speaker every attendee saves a view, so a relay does 250 quorum writes in a moment. That is when
it can least spare the CPU, and the garbage brought a collection.

| Option | Outcome |
|---|---|
| One record for each relay and switch | Not built. A member must still check each session's promise before it acknowledges, or a fenced home could save. Writes already share packets and one frame on disk, so what it would save is the lookups. A resume would then have to find a session in another relay's batches. |
| Postpone saves behind the picture | Removed. It moved the work and saved none, and acknowledgements came up to 0.7 s late. |
| Commit less often | Not built. Syncs take about 15 µs of a change, and halving that would add 10 ms to every acknowledgement. |
| Write to a bare majority first | **Chosen**, for cells of four and five. In a cell of three the spared member is all that two crashes leave, and a resume would play its old view. |
| Run on the relay's loop, and reuse packets and commits | **Chosen.** A datagram was copied four times on its way out, and woke two goroutines. |

The first design of sessions rejected the bare majority because it waits for the slowest of three disks. In one process with 48 stores
on one disk that shows: the median rose from about 15 to 21 ms. On real relays the loop's saved wakes outweighed it.

Six relays in one region, 1,500 attendees with thin media, a switch every 2 s, on a shared host of 8 cores. Three alternating pairs
of runs, sampled with `perf`:

| | Before | After |
|---|---|---|
| The protocol and its datagrams, µs a change | 49, 49, 67 | 25, 32, 42 |
| Its disk, µs a change | 19, 16, 22 | 11, 15, 17 |
| The relay's collector, µs a change | 17, 16, 20 | 6, 10, 11 |
| `ack_excess_ms` p99 | 119, 60, 132 | 52, 55, 72 |
| Packets for each relay and switch, on virtual time | 176 | 88 |
| `BenchmarkSwitch`: µs a change, and MB allocated for a switch with its share of the setup | 23 to 26; 44 | 17 to 20; 16 |

The wrong guess was that encoding made the cost. On a real relay a change costs twice what it does in the benchmark, and the
largest single item is looking its key up, probably in memory that has gone cold since the last switch. Saving is now about 3% of
these relays' CPU, and their total did not move beyond the noise.

## Refusals when short of CPU

With every relay at half its CPU and one crashed, resumes were refused with `no_quorum`. Of about 290 refusals by the store in two runs, 20 were the
early refusal of a resume that had found nothing after 1 s. It took silence for absence. It now comes only when every member has answered or has no path.
The rest had waited the full 2.3 s, in runs where relays lost their links. A request must be answered within 3 s, so the store cannot mend those.
