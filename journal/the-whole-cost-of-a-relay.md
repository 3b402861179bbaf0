# The whole cost of a relay

**Problem.** After [the work on visits](the-cost-of-a-visit.md) the relays took 0.84 of a210a47d's CPU, and the aim was 0.6. **It is missed again: 0.83.**

## Result

`harborline-sound.yaml` at `--audience 0.5`, cut to 20 s with no events, on a 32-core EPYC. The builds ran in turn, each under its own lab. All runs were valid, and broke no promise.
36e72034 also has recording, office relays, membership and other work on shedding.

| Seeds 81 and 82 | a210a47d | 36e72034 | With the `activity` of `harborline-show.yaml` |
|---|---|---|---|
| Relays' cores | 10.39, 9.93 | 8.64, 8.23 | 10.24, 9.77 |
| Switch excess p99, ms | 244, 272 | 203, 157 | 269, 204 |
| Asked-layer share | 0.986, 0.993 | 0.997, 0.996 | 0.996, 0.998 |
| A line of chat at p99, ms | | | 770, 728 |

Half of the relays were being profiled in the last column's second run. Activity still adds 19%, where 10% is allowed.
One run of `bench/peers` each gave 721 attendees a core for d72f4f24, and 817 for 9939482c. One of `harborline.yaml` with its first crash had a largest relay of 182 MB, which is no better.

## The roofline

`perf record -g` on all 48 relays of that scenario, before these changes. Without `perf` they took 8.9 cores, or 1,480 µs a second for each attendee.

| Part | Share, % | µs | Floor |
|---|---|---|---|
| The kernel's sends to clients, with loopback's delivery | 24.0 | 355 | With the next row, 465 in `bench/floor` for 375 packets. That is 533 for these 430. |
| Sealing | 14.8 | 219 | About 130, in a loop by itself |
| Visits and reviews | 19.1 | 283 | Not measured |
| Links, the cascade and frames' arrival | 12.9 | 191 | A seventh of it is AES-GCM |
| The kernel's sends on links | 6.3 | 93 | A quarter of it wakes the lab's shaper |
| Reads and feedback | 6.1 | 90 | A stock client sends about 11 receiver reports a second, whatever the relay does |
| WebSockets, signalling and saves | 6.0 | 89 | Half is the kernel's TCP |
| Go's scheduler; its monitor thread; its collector | 4.4; 1.9; 1.9 | 121 | |
| The rest of a turn | 2.3 | 34 | |

Sends and sealing are within a tenth of a bare sender. With the kernel's other work they come to 750 µs, and the aim is 990. So all else would have to fall from 730 to 240.
That is not shown to be impossible. But outside sealing and the kernel no line of code has over 1.1%, and only five have over 0.5%.
A relay's threads are woken 500 to 1,800 times a second, and it costs about 40 ms a second before its first attendee.

On the shared EPYC, a load that missed the second cache took 175 to 300 ns: the third cache held nothing. One sweep of 125 viewers writes 3 MB, which is three times the second cache.

## Each change

Two builds ran as two regions of one run, with shedding and further shards off. Each figure is one or two runs of 14 s, and is good to about 1%. A relay had 118 attendees, or a light one 8.

| Change | CPU | Kept |
|---|---|---|
| A table of rewritten payloads, sealed with no copy | +0.4% | No: the misses moved from the copy to the cipher |
| That, with the next viewer fetched in pieces between seals | None in a profile | No |
| **Each new frame laid out once for all its viewers** (`fanout/prepared.go`), padding that fills the cipher's stride, and a cheaper send queue | −0.5%; −1% by profiles | Yes. `TestSharedFramesLeaveAsTheSameBytes` holds it to the plain way. |
| **No empty system calls in a turn, one send of a stage's frame to a leaf, and smaller blocks of packets** | −3.2%; light, −10% | Yes. They were measured together, and with the next row. |
| A gateway watched every 10 ms, not 3 | Part of the row above | No. `sound.yaml` lost 0.0022 of its sound, where 0.002 is allowed. |
| A profile-guided build | −0.7% | No |
| No tick after a lone packet | Idle, within the noise | No |
| Activity's datagrams and deliveries wait for the loop's tick | −0.8% with activity | No: it would slow recordings' copies too |
| All that was kept, with everything else that the release gained meanwhile | −2.4% | |

A turn used to ask for bells, WebSockets, refusals and its CPU time. The sleep before it already knows of the first two, and the kernel fails the next read or send for a refusal.
Two calls that were announced to Go's runtime also woke its monitor thread, whose share fell from about 3% to 1.6%.

Go seals 128 bytes in 29 ns, but takes 15 ns for each 16 that are left over: 1,024 bytes take 280 ns, and 1,023 take 372. Padding that a run needs anyway now fills that stride.
Padding every packet to it would save an estimated 1% of CPU for 1% more bytes, and was not built. Go 1.27 has no VAES either.

A survey grew each estimator's ring to about 35 kB for good. It now shrinks at the first rest. `policers.yaml` gave the same figures with and without that, on four seeds of the simulator.
Shared frames take about 2 MB a shard, which uses up half of that gain.

## Where activity's CPU goes

Its own logic is 2.2% of a profile. The kernel's TCP goes from 2.8 to 4.5%, signalling from 1.4 to 1.9, the scheduler from 4.4 to 6.9, and saves from 1.8 to 2.5.
Every client is written to 2.5 times a second, and three keepers sync each post. The rest is wakes: each datagram crosses to the activity's goroutine and back.
Running its short turns on the relay's loop would save those, and was not built. [They now share turns](activity.md#fewer-wakes).

## Wrong guesses

- That work done once for all viewers would halve a visit. What viewers share was already cheap.
- That slicing an array's pointer for a prefetch is free. Go checks it for nil by a load, which is the very miss that was to be avoided.
- That a gateway's crash could be found 7 ms later with no harm.
