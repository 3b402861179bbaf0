# Each lab client runs on its own clock

## Problem

The lab must decrypt and check about 4.6 million packets a second for 12,000 real clients, in about
12 cores, beside the relays that it measures. A third of the clients sit behind last miles. Whatever
the lab does late must neither be blamed on a relay nor go unnoticed.

## Options

| Option | Cost at 12,000 sockets | Trouble |
|---|---|---|
| A goroutine per socket, a timer per delayed packet | 4.0 cores to read alone, in the floor study; not built | Scheduling delay lands in every figure |
| epoll loops | 1.4 cores to read, in the same study; not built | Each relay send pays for a wake-up |
| Sweep each socket, and replay at the kernel's timestamps | 1.3 cores to read, in the same study | A client answers late by up to one sweep |

We sweep. A client's clock follows the machine's a little behind. At a visit its datagrams, its
signalling, its script and its timers are played in the order of their instants, and the last mile
computes arrival times instead of sleeping. So measurements do not depend on when a socket was read.
Only answers do, and an answer that has 12 ms of last mile to cross is not late for 12 ms.

Sweeps were at first 50 ms apart where only routine feedback waited, and 100 ms on plain lines in a large crowd.
They now follow the client's feedback, and the loops have changed too: see [one loop to a core](one-loop-to-a-core.md).
A last mile's losses are seeded, so the lab looks ahead on a copy of the link, and watches a client
closely only from shortly before a loss. Its NACK then leaves on time.

## Numbers

Profiles of the workers on a shared, busy 32-core machine:

| Run | Sweep | Cores | Socket reads | Decryption | Sending feedback | The audit |
|---|---|---|---|---|---|---|
| 1,000 attendees, plain lines | 25 ms | 1.14 | 19% | 18% | 14% | 13% |
| harborline.yaml, 3,000 attendees | 50 ms | 3.1 | 21% | 20% | 13% | 15% |

The rest is mostly the client's own receiver. Over half is system calls and AES, which a real
client cannot skip.

The machine's load changed from minute to minute, so we compared variants as different workers of one
run (harborline.yaml without faults, 1,000 attendees a worker, two runs):

| Worker | Cores |
|---|---|
| 8 loops, 50 ms sweeps, small pages | 1.77, 1.70 |
| The same on huge pages | 1.64, 1.57 |
| 2 loops, 100 ms sweeps, huge pages | 1.22, 1.17 |

Fewer loops are cheaper but answer a switch later. In three runs on a loaded machine, 2, 3 and 4 loops
a worker took 1.19, 1.29 and 1.31 cores, and their requests were 175, 68 and 30 ms late at p99. We run 4.

At the relays' own priority, single visits were held up for 10 to 50 ms at each switch, and the run was
void with half of the machine idle. At the shaper's priority, the crowd's lag at p99 went from 12 ms
to 3 ms, and three of three runs were valid. It does not help against load from another scheduling group.

## What gained nothing

- CRC-32 (IEEE) in place of Castagnoli: 103 ns a packet against 68.
- Less feedback. Chromium, only receiving, sent transport feedback every 62 ms and a receiver report
  about every 400 ms for one stream. Ours are every 50 ms and every second, so there is little to cut.

## What we had wrong

- We expected the longer sweep to save a good deal. The two runs differ in their last miles, so they
  do not show how much it saved, but the cost stayed near one core per 1,000 attendees.
- One lag figure over all visits hid the lag that matters. Requests come in a burst at each switch,
  count in the switch wait, and are 3% of the visits. They now have their own figure, which can void
  a run. With one loop for 250 attendees, visits were 7.5 ms late at p99 on one-relay.yaml. With a
  loop per 125, and a short backlog at a switch, that was 2.8 ms, and 2.6 ms for requests.
- Timing each sweep from the last one let a notice put a whole region's sweeps into one burst. Each
  client now keeps its own phase.
- Large socket buffers are not free. When overloaded runs stopped reading, the kernel counted 3.2
  million UDP memory errors, and a run of 120 attendees beside them lost 7,119 packets. It was
  called void. The buffers are now 1 MiB instead of 2.
