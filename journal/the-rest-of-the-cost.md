# The rest of the cost

**Problem.** Links, heartbeats, saves and the runtime are a third of a relay's CPU in the all-hands, and the lab takes as much as the relays. The lab's aim was 0.75 of `0e3df26c`.
**That was missed, and nothing was gained in the relay** but for [the cipher](wide-aes-gcm.md).

Full size here is `harborline`, cut to 19 s with no faults, on a 32-core EPYC (Zen 3).

## Result

Seeds 61 to 63, in turn, with the new fan-out and a shaper of two loops. Four take about 0.3 cores more. **All six runs were void,** on a host that withheld 25 to 116 core-seconds.

| | `0e3df26c` | `c6fa6aef` |
|---|---|---|
| The lab's cores | 13.6, 12.9, 13.0 | 13.2, 12.5, 12.2 |
| Relays' cores | 13.3, 12.9, 13.1 | 13.0, 12.5, 12.0 |
| Delivered, Gbps | 26.0, 29.4, 32.1 | 24.9, 33.1, 33.4 |
| Violations | 219, 14, 6 | 82, 0, 0 |

## The crowd's cores

A prototype with the cipher and the prefetch in assembly ran on 13 cores of 32. With a crowd that read ahead by pointer, 13 cores were void twice, on a host that withheld 47 and 90 core-seconds, and 12 were void on a quiet one.
Its feedback was 109 to 167 ms late at p99, against 77 on 14 cores. With the list, one more run on 13 was void, at 287 ms on a host that withheld 86. **So the crowd keeps 14.** In the one quiet pair the lab took 11.7 cores, against 12.8 for `0e3df26c`.

## The shaper rests

Eight loops woke for nearly every packet. Beside a large crowd on one host there are now four, or more for many senders, and a turn lasts at least 0.3 ms. That counts as lag, whose limits are unchanged.

| Loops; least turn | Cores | Lag p50; p99, ms | Kept |
|---|---|---|---|
| 8; none | 1.43, 1.46 | 0.12; 2.2 to 2.7 | For smaller crowds, where delay matters and cores do not |
| **4; 0.3 ms** | **1.15, 1.15** | 0.39; 2.2 to 2.4 | Yes |
| 2; none | 1.02, in one void run | 0.29; 8.1 | No |
| 2; 0.3 ms (`c6fa6aef`) | 0.87, 0.86 | 0.41; 2.7 to 2.8 | No |

Two loops were kept at first. But on hosts that withheld 25 to 116 core-seconds their p99 was 3.7, 4.4, 6.2 and 12.2 ms, against 2.7, 3.1, 4.0 and 5.3 with eight, and the limit is 5. Four have not run on such a host.

## The crowd without assembly

The prefetch instruction was the system's only assembly, and had to go. Variants ran as different workers of one run, where equal workers differ by about 1%.

| A worker's state is | Its CPU | Runs |
|---|---|---|
| Not read ahead | 1 | |
| Prefetched from a list, as before | 0.93 | 6 |
| **Read from a list with plain loads** | 0.965 | 6 |
| That, on connected sockets | 0.955 | 6. Not kept: a relay may answer from another port. |
| Read by following its pointers, before the socket is | 1.00 | 4 |
| That, only once the socket has had something | 0.98 | 4 |

A load holds up the next system call, and each level of pointers waits for the last. So the list stays, and most of it is read only when media has come. That form took 3% off the lab in two small runs side by side.
**Against the assembly it costs about 4% of the crowd,** which is over half of what the cipher gave it.

A worker's profile is flat: opening 14%, reading sockets 12, sending 12, the client and the judge 20, reading ahead 6. What [a cheaper crowd](a-cheaper-crowd.md) found still holds.

## The relay

Percent of twelve relays with 20 attendees each and 30 senders, on a Xeon. At full size each is about a third of that.

| Part | Share | Tried |
|---|---|---|
| Go's scheduler, sleeping and its monitor thread | 16 | Waiting in a system call that the runtime is not told of gained 2% in two pairs, and a relay with one thread could not use it. Not kept. |
| Reading sockets | 6 | |
| The kernel's sends on links | 6.5 | |
| Links' own code and the cascade, with their sealing | 20 | No function of theirs has over 1% |
| Allocating and collecting | 6 | `GOGC=100` gained at most 3% in one pair, for 7 MB more. Not kept: memory is over its aim. |
| Signalling | 3 | With 200 attendees a relay, heartbeats are 1.2% and decoding views 0.6% |
| Stores and their syncs | 3.5 | |

Most of this is paid for each wake and not for each packet, so only a longer tick moves it.

## Wrong guesses

- That the crowd's wakes or its system calls hid one large cost.
- That plain loads by pointer would serve the crowd as they do the fan-out, which reads eight viewers together.
