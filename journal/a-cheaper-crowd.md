# A cheaper crowd

**Problem.** With sound, the all-hands takes 14 cores of lab beside 12.5 of relays, on a machine of 32. The aim was 0.6 of that. **It was missed: 0.93, or 0.90 for each byte delivered.**
This is the lab's gain and not the product's. The relays took the same CPU, and their figures improve only because they share the machine.

## Result

`harborline-sound.yaml` at full size, cut to 13 s with no events and 12 s of joining, on a quiet 32-core EPYC. Seeds 31 to 33, in turn: `3e117d37` without and with the changes below.
All were valid and broke no promise. The last pair was profiled meanwhile.

| | Without | With |
|---|---|---|
| The lab's cores | 14.4, 14.0, 14.2 | 13.4, 13.2, 13.1 |
| Relays' cores | 12.8, 12.5, 12.7 | 12.7, 12.6, 12.8 |
| Delivered, Gbps | 28.2, 29.3, 30.0 | 29.6, 30.6, 30.3 |
| Feedback's lag at p99, ms | 71, 90, 106 | 52, 54, 50 |
| Asked-layer share | 0.79, 0.86, 0.89 | 0.86, 0.90, 0.90 |
| Switch excess p50, ms | 393, 240, 225 | 230, 244, 195 |

## The roofline

Every attendee has its own socket and keys, every packet is checked, and feedback leaves as Chromium's does. So each packet is copied, opened and hashed, and each report is a send.

| Cores, from the profiled pair | Without | With |
|---|---|---|
| AES-GCM | 2.5 | 2.5 |
| Reading sockets | 1.9 | 1.9 |
| Sending feedback | 1.3 | 1.3 |
| Checksums | 0.4 | 0.4 |
| The shaper, the audit of links and the senders | 1.7 | 1.7 |
| **With no logic in the attendees** | **7.8** | **7.8** |
| The client, with SRTP's windows and its timers | 2.2 | 2.0 |
| The judge | 1.8 | 1.3 |
| Last miles and sweeps | 1.5 | 1.1 |
| Prefetching | 0.6 | 0.6 |
| WebSockets, waits and the runtime | 0.7 | 0.7 |

Attendees with no client and no judge would give 0.54. So 0.6 needs all their logic at a seventh of its cost, or AES-GCM for VAES, which Go lacks. The lab is at 1.7 times that floor, and no function of the logic takes over 2%, but for the prefetch.

Those 7.8 cores are what these parts cost today, and no limit. Go's own benchmark opens 3.0 to 3.8 GB/s on a core with warm keys and data, which would be 1.0 to 1.3 cores. With the cheaper shaper below, the floor would be about 6.

## The crowd's queue is not in the switch's wait

We suspected it again. A packet arrives at the kernel's stamp plus its last mile, whenever it is read. Only the view's answer to the notice can be late.
That was 0.4 to 0.6 ms on average and 3 to 5 ms at p99, while relays that had the view and the keyframe took 73 to 107 ms. NACKs were 17 to 22 ms late at p99.

## Each change

Two builds ran as the two workers of one run on a busy host, with 500 or 600 attendees each. There is one run for each row, and equal builds differed by up to 4%.
So a gain is that of the parts of the profile which the change touches, as a share of a worker, and is rough.

| Change | Gain | Kept |
|---|---|---|
| A slot is found by a hint and not a search, and the judge finds it once for each packet | 2 to 5%, mostly the judge's | Yes |
| On a plain line, a run of datagrams is played at once | 2% | Yes |
| A client's slices lie within their structs, and histograms' buckets are prefetched | 1% | Yes |
| An empty sweep leaves the judge's state cold, and a packet in order takes a short way through the receiver | 2 to 3% | Yes |
| Feedback leaves in batches: every 0.5 ms, or by thirties | Nothing; 1% | No |
| A run is decrypted whole before it is handled | 1% | No |
| The next client is prefetched between this one's packets, now into the second cache | Nothing | No |
| Nothing is prefetched until the socket has had something | 4% worse | No |

The hints and the short way are also in the Go client, where their gain is within the noise.

**Not settled.** The shaper with two loops that wake at most every 0.3 ms took 0.87 cores, against 1.47 with eight. Its median lag rose from 0.2 to 0.5 ms.
Those two runs, and six that also gave the crowd 13 or 14 cores or the shaper other settings, lost 110 to 1,000 core-seconds to the host and were void. They cannot show that the shaper's p99 stays under 5 ms, so nothing was changed.

## Wrong guesses

- That a report costs 9 µs because the kernel's code is cold. Thirty in a row cost only an eighth less.
- That most sweeps find media. A crowded relay visited 8 times a second, and over half of a client's 17 sweeps were empty.
- That instructions could be counted by single steps. Go preempts a goroutine that is so slow, and the count was of its scheduler.
