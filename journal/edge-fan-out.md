# Fan-out: slots that pull, padded runs, and parked loops

All numbers are from a 32-core virtual machine under heavy other load (load average 30 to 100), one run
each. Variants in one table row or pair ran side by side, so compare only those.

## Slots pull from the cache

The meeting is about 5 million packets a second, and a viewer may be live, replaying, paced or resuming. A queue
for each viewer would make those four paths, and a write for each packet and viewer when a frame arrives.
Instead a slot is a position in the relay's shared cache. A frame only lowers an entry in a dense array of
deadlines, and a visit to a viewer takes whatever each slot has. No queued version was built to compare with.

One mistake came with it: counters advanced when a frame was chosen, and the pacer could then drop the frame
unsent, leaving a hole in the picture ids. A test of random views found it. They now advance with the first packet.

## How much padding

`BenchmarkFanOut`, a stage and eight tiles. Bytes include IP and UDP headers, over payload.

| Most padding to save one send | Share of bytes allowed | Sends a viewer a second | Bytes |
|---|---|---|---|
| none | | 119.5 | 1.076 |
| 300 B | 1 in 25 | 70.4 | 1.104 |
| **600 B** | **1 in 25** | **62.8** | **1.114** |
| 600 B | 1 in 16 | 61.7 | 1.117 |
| 900 B | 1 in 12 | 59.3 | 1.121 |

Past the chosen row little is gained, and repair, replay and probes need the rest of the 1.15.

## The cost that no profile showed

On one-relay.yaml the profile held 0.35 cores while the operating system charged 0.54. Per-thread times showed
the rest in Go's monitor thread: 72,000 wake-ups and 1.7 s in 17 s. A loop that waits in `epoll` never
reschedules, so the monitor takes its processor away every 10 ms, and then goes back to polling every 20 us.

| Variant | Monitor thread, s in 17 s | Attendees a core |
|---|---|---|
| Wait in the kernel, 4 threads | 1.34 | 592 |
| Also yield every 4 ms and cap waits at 5 ms, 4 threads | 0.33 | 678 |
| The same, 2 threads | 0.98 | 595 |
| Park in Go's poller and send unannounced, 4 and 2 threads | 0.08 to 0.09 | 699 and 725 |

The first guess was too few Go threads. It was wrong: 2, 4 and 8 gave 514, 549 and 549. Parking needs no spare
threads. As shipped, with a timer descriptor for exact deadlines, it gave 751 against 493. The risk is that a
packet which arrives while the loop is busy also wakes Go's poller, so the lab's own busy loops still wait in the kernel.

What is left: `sendmmsg` 36%, encryption 16%, reading and handling what arrives 13%.
