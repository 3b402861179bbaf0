# One loop to a core

**Problem.** The all-hands on one machine was always void: the crowd served some client 250 to 512 ms late, where 200 are
allowed. Its routine feedback also left in clumps, up to 600 ms late, and that voided nothing.

Unless said, a run is `harborline.yaml` at full size without its events, cut to 20 s, and there is one of each. The 32 virtual
cores had 2 to 6 cores of other work. Lags are p99 / worst, in ms.

## What made it late

We had taken it for want of CPU. A trace of each loop by tenths of a second showed loops a fifth idle while another was 500 ms behind.

- 24 loops shared 14 cores. The kernel shared them out unevenly, and could not tell one loop's urgent work from another's routine.
- To make up for that, routine sweeps paused while floor notices came. Notices come for 300 ms, and the loops were then about 60%
  idle. The sweeps that were put off all fell due together.

A loop that has a core to itself needs no pause: it does what is urgent first, and sweeps with the time that is left.

| Step | Crowd's cores | Used | Attendees' lag | Requests' lag | Feedback's lag |
|---|---|---|---|---|---|
| Before | 14 | 10.5 | 36 / 512 | 22 / 391 | sweeps up to 1,111 ms apart |
| One loop a core, WebSockets read by the loop, prefetching, a sweep for each report | 14 | 9.7 | 10 / 71 | 13 / 45 | 199 / 683 |
| Each worker pinned to its core | 14 | 10.5 | 6 / 132 | 7 / 49 | 64 / 267 |
| One thread a worker; clients run ahead by their last mile | 12 | 9.6 | 18 / 78 | 27 / 77 | 180 / 624 |
| The heap touched at the start | 12 | 9.5 | 17 / 56 | 21 / 50 | 184 / 454 |
| The runner's pipe read without blocking | 12 | | 2 / 87 | 3 / 45 | 103 / 454 |
| The same on fewer cores | 10 | 9.4 | 2 / 82 | 8 / 81 | 195 / 511 |
| Workers pass their cores round | 12 | | 3 / 51 | 4 / 40 | 58 / 205 |

The whole scenario, with its faults, was then valid and broke no promise on seeds 2, 3 and 4. The attendees' lag was 2 / 80, 2 / 54 and
3 / 90, and the feedback's 58 / 212, 61 / 287 and 59 / 297. On the first two, half of all reports left within 1 ms of their instant.
A run is now void if feedback is later than 120 / 400.

Ten cores for the crowd gave the relays nothing: switch excess p99 was 634 ms, against 560 with twelve.

## Three kinds of stall

- **Page faults.** On this virtual machine the first touch of a huge page is slow: clearing them took the workers 40 ms of each
  second, as their heaps grew. Each now touches its reserve at the start, and holds the collector's goal there so that the runtime keeps it.
- **A blocking read.** With one thread, the goroutine that waited for the runner held it for 20 ms after each status request.
  We blamed the page faults for all of these gaps, and they were still there when the faults had gone.
- **A slow core.** One worker fell 450 ms behind with nothing else on its core; we suppose that the host was using its twin. Moving
  every 100 ms spreads that over all. With a busy loop on one of the 12 cores for 8 s, feedback lag was 548 / 1,800 without
  moving and 63 / 188 with it.

What is left is the host not running a core at all, for 10 to 50 ms about once a second among the twelve. That sets the worst lag.

## Where the time goes

We aimed for 8 cores and reached 9.5, while reading sockets 260,000 times a second instead of about 105,000.

| Cores | Before | After |
|---|---|---|
| Reading sockets | 1.9 | 2.4 |
| SRTP | 2.3 | 2.2 |
| Sending feedback | 0.8 | 1.2 |
| The rest: client, audit, signalling, runtime, prefetching | 5.5 | 3.7 |

The first three are the kernel and AES. Feedback that leaves on time costs more to send, since each report finds its socket cold.

- **Prefetching.** A client's state is about 200 cache lines in 50 places. Asked for at once, 200 lines took 1.1 µs from 50 places
  and 0.3 µs from one, so pages count more than lines. Sources and streams are now made in blocks.
- **Fetching the next client bit by bit**, between this one's packets, should have been free. It took 0.76 cores against 0.60: each
  prefetch waits for its page walk, and only those in one batch wait together. Not kept.
- **WebSockets** had a goroutine each, and their messages were stamped when it ran, which hid that part of the lag. The loop now reads
  them, with the kernel's stamp. `coder/websocket` can only block, so the frames are `gobwas/ws`'s.
- **Running ahead.** All that will reach a client within its last mile's delay has been sent already, so it is played at once and not
  copied to wait. Its answers keep their instants.
- **Overload fed itself** here too. A sweep that found nothing made a client watchful, so a relay that stalled cost the crowd up to
  four times the visits. Such a client is now served at its own timers.

Comparing payloads with a good copy instead of hashing them could save at most the 0.3 cores that the hash takes. We did not build it.

## A second look, once the relays were cheaper

With sound, a busy worker spent 32% on reading sockets, 20% on SRTP and 11% on sending feedback. No function of the rest took over 3%. Most of the reading is cache misses on
each run of packets in the kernel, so it follows how many sends the relays make. All runs were on one 8-core machine. Two builds of a worker were compared inside one run,
passing their cores round, and whole labs by running both at once.

| Change | Where | Cores before and after | Kept |
|---|---|---|---|
| A listener's voices by value, the last heard first, and prefetched | 600 attendees on a core of their own | 0.69 to 0.67, and 0.73 to 0.71 | yes |
| Sweeps gather on a 4 ms grid, and the first change | 400 attendees and the senders, with cores to spare | 0.82 to 0.67 | yes |
| Loops wait in the kernel, not in Go's poller | the same | 0.66 to 0.71 | no |
| The shaper's loops wait in Go's poller | 4 relays | 0.21 to 0.12 | no |
| The same | 48 relays, run in turn | 0.88 to 0.89, and 0.78 to 0.83; its lag at p99 doubled | no |
| The shaper sends LAN packets on without holding them | 48 relays, run in turn | a few percent, within the noise | no |

The grid makes routine feedback 1 ms later at the median, and nothing else later. It saves wakes, so we expect little of it where a loop is busy anyway.

A thousand attendees now cost 0.80 cores, and 0.88 with sound. That is 10.6 cores for the all-hands with sound, too near the 12 that the crowd had of 32, so with sound
it gets 13. That split follows from these figures, and has not been run at full size.

## How it ended up

An attendee is due at once for anything that it must answer: signalling, a loss, a thin or quiet line. When only routine
feedback waits, its socket is read as each report is due to leave, and at least every 60 ms. That gives way to all else, and
`crowd.feedback_lag_ms` says by how much. The kernel stamps each arrival, of signalling too, so late reading shifts no measurement.
Receiver reports share the feedback's datagrams, which may cost relays less.
Acknowledgements wait for a sweep too, unless an event names `last-ack`.

On Linux the shaper and the senders ask for a short time slice and, where they have the privilege, a higher priority. From
4,000 attendees on a host, the crowd gets 38% of the cores, with a worker on each, and the relays the rest. The workers
pass their cores round every 100 ms, so that a slow core holds none of them up for long. With more than 8 relays to a core
the crowd gets 29% and that priority too, and the shaper twice as many threads, in real time.
