# The crowd's floor

## The problem

On one 32-core machine the all-hands takes 13 cores of relays and 12 of lab, and every switch saturates both. We meant to halve the crowd, and above all its
burst at a switch. We took that burst to be 12,000 notices, views and acknowledgements, and the crowd's lateness to be part of the p99. **Both guesses were wrong. The crowd is only 2% cheaper, but it keeps better time.**

## What the slowest switches wait for

The report now splits them further. This is `harborline.yaml` at full size without its events, for 22 s, at `603b421` on a quiet machine. The run was valid, with a p50 of 148 ms and a p99 of 670.

| Mean, ms | All switches | The slowest 1% that were served |
|---|---|---|
| Until the sender is asked, and until it has made the keyframe | 17 + 22 | 20 + 29 |
| Until the first packet, over the floor | 120 | 177 |
| ...of which the relay had both the view and the keyframe | 90 | 107 |
| ...and the lab was late with the view | under 1 | under 1 |
| Until the frame is whole | 7 | 26 |
| Until a frame with no freeze after it | 26 | 434 |

The crowd's requests were 2 ms late at p99. Of the slowest 1%, 45% were misses, all on one relay that had given up a layer. Nearly all the others got their keyframe and then froze.
Plain last miles were among them as often as lossy ones. So the p99 is the relays' wait for a core, and the lab matters only by the cores that it takes.

## Where a worker's time goes

| AES-GCM | Reading sockets | Sending feedback | WebSockets and JSON | Client, last mile and checks |
|---|---|---|---|---|
| 25% | 21% | 10% | 3% | 41% |

No line of the last part takes over 0.7%. The kernel here guards every function's return against speculation, so its cost follows the number of calls, and not the bytes.
The burst at a switch is the keyframe: about 50 more packets for each attendee, or 100 ms of a worker's time.

## What was tried

Variants ran as different workers of one run, passing their cores round. Two equal workers then differ by 0.2%.

| Attempt | Result | Why it was not kept |
|---|---|---|
| One socket for all of a loop's clients, each with its own loopback address | In a model with only sockets and AES: 0.44 to 0.39 cores, which is 6% of a worker. Nothing for the sender. | Without privilege a socket's buffer holds 10 ms of it, and a loss would wait behind everybody's keyframes. |
| Profile-guided compilation | 2.3% | A profile to keep up to date, and slower builds |
| `sendto` for a lone datagram | 0 to 1% | Within the noise |
| CRC-32 in place of XXH3 | 100 to 117 ns a packet, against 41 | Slower |
| A client with no report due always waits for its next sweep | 1.5% | The first report after a pause in the numbers would always be late. |
| When the loop is behind, play a client only as far as its overdue report (`0036e2f`) | Feedback's lag at p99: 92 and 73 ms, against 79 and 63 | More system calls, and no sweep serves two reports |
| The shaper looks at its sockets once a millisecond | 1.35 to 1.29 cores | It adds half a millisecond to each hop. |
| The crowd on 10 cores instead of 12 | Switch p50 148 to 110 ms, but feedback 182 ms late at p99 | Void |
| The relays may use the crowd's cores too, at a lower priority | p50 594 ms, and 2,420 violations | A relay that lands there starves. |

The run of the shaper lost 48 core-seconds to the hypervisor.

## What was kept

These are of a quarter of the all-hands on a quiet 8-core machine, two runs each, with 1,000 or 1,170 attendees to a worker.

| Change | Before | After |
|---|---|---|
| When the loop is behind, a client with no report due gives way. Feedback's lag at p99, ms: | 92, 88 | 73, 74 |
| A client stays alert until its loss can have shown, and one that nears a loss is due whatever the backlog. NACKs' lag at p99, ms: | 38, 38 | 0, 0 |
| Numbers that the relay left out are not looked up one by one. Share of a worker: | 2.5% | Not measured apart |
| The workers take turns at moving last. The last one's wait for its core against the median, at full size, s: | 3.1, 1.7 | 3.4, 3.1 |

- **We first threw giving way out.** At full size, on a hypervisor that withheld cores, it was lost in the noise.
- **Late NACKs were in no figure.** A client was alert for 60 ms after a loss. But a loss shows only with its stream's next packet, and relays now visit every 60 ms.
  Its lateness then counted as routine, or not at all, and the freeze was the relay's. The report now has `nack_lag_ms`.
- **One worker set the p99.** Its feedback was 261 to 368 ms late in three runs, where the others had 94 to 226. Only when we printed its number did we see that it was the last
  to move. We suppose that the core which stood idle during each round drew the shaper's threads. The run after the change was void and collapsed, so it shows only that the waits are even.

## What is left

- All that was not kept would together be about a tenth. Half would need an AES-GCM for VAES, which no Go library has, and fewer datagrams from the relays.
- The limit on feedback's lag, not the mean load, keeps the crowd at 12 cores. A relay that delivers a keyframe sooner makes that lag longer.
