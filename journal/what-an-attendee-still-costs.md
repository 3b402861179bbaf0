# What an attendee still costs

**Problem.** The all-hands took 12.0 cores of relays and 12.0 of lab, both 0.94 of `0e3df26c`, against aims of 0.65 and 0.75. The largest relay had grown by 25 MB.
**The aims for CPU were missed again.** The growth in memory is partly traced and undone. The whole scenario, whose crashes make the largest relay, was not run again.

Full size is `harborline`, cut to 24 s with no faults, on a 32-core EPYC (Zen 3). Small runs are of 8 relays and 1,500 attendees, on five cores of a busy Xeon.

## Result

| Full size, runs that lost under 15 core-seconds to the host | `b293a37d`, seed 3403 | `042b6d6b`, seeds 3411, 3413 and 3414 |
|---|---|---|
| Relays' cores | 11.7 | 12.1, 12.1, 12.2 |
| The lab's cores | 12.0 | 11.8, 11.9, 12.0 |
| Feedback's lag at p99, ms | 53 | 36, 32, 43 |
| Largest relay, MB | 162 | 147, 146, 151 |

**So whole runs show no gain in the relays' CPU.** The two builds ran on different machines of one kind, and the second also [serves thin lines on time](phones-on-a-busy-relay.md).
Noisier runs of the first took 12.0 and 12.4 cores, and 157 and 168 MB. Equal builds differ by 3%, which is as much as any change here gains.

## Each change in a relay

So we switched eleven things on or off at random in each of the 48 relays, for six valid runs of seed 3420 on a quiet host, and fitted the logarithm of CPU to them,
with a term for each relay, for each run and for attendees. That gives each switch to **0.8% and 0.7 MB** (one standard error) in five minutes. It shows nothing of what a switch does to delay or to other processes.

| Change | CPU | MB | Kept |
|---|---|---|---|
| [The cipher's instructions](wide-aes-gcm.md#fewer-instructions) | **−3.2%** | | Yes |
| Huge pages while contended | −0.9% | +1.6 | Yes, though that is within the noise |
| A contended heap of twice what is live, not 2.5 times | +1.2% | **−5.4** | Yes |
| A busy tick of 24 ms, not 12 | **−4.2%** | | No: [it may cost the switch](a-burst-goes-first.md#a-second-look-at-the-tail) |
| Profile-guided compilation | **−3.4%** | | Yes: [see below](#the-profile) |
| One shard for up to 600 clients | −0.7% | | No |
| Padding of up to a quarter, and a send worth twice as much | −0.2% | | No |
| No IP identification, which loopback's senders draw from one counter | −0.1% | | No |
| Tiles wait 32 ms on a region's links, not 16 | +0.9% | | No |
| No reading ahead of flushes | +1.4% | | No |
| A send queue of 8 kB, not 64 | +2.7% | | No |

Those runs, with half of each switch on, took 11.6 to 11.8 cores of relays and 11.0 to 11.4 of lab. SRTP's hint for a sent stream, whose search was 0.7%, was not measured apart.

## Each change in the crowd

| Change | Gain | Kept |
|---|---|---|
| [The cipher's instructions](wide-aes-gcm.md#fewer-instructions) | From 12.4 to 10.4% of a worker, in a small run | Yes |
| No sweep for the client's probe of a silent home. Each packet puts that off, but the deadline was only moved when it came: 6 of 23 reads a second. | With the next, 1.6 and 4% for each byte opened, as two workers of one small run | Yes |
| Unused slots and cold fields are not read ahead, and a replay window's newest word lies beside its index | Reading ahead fell from 7.8 to 6.8% at full size | Yes |
| Profile-guided compilation | 2.9 and 3.7%, side by side | [Yes](#the-profile) |
| 13 cores, not 14 | Switch p99 of 730, 350, 910 and 405 ms, against 464, missed, 423 and 414 | No: feedback was 63 to 91 ms late, and one run of four was void |

## The profile

`cmd/trunkline/default.pgo` is a minute of three full relays and their crowd, and `bench/pgo/renew` makes it anew. Its gain is that of the tables, which had another profile, and was not measured again.
A first build takes up to 230 core-seconds, so CI passes `-pgo=off`. Only the cipher's tests run with the profile too, since they read its machine code.

## Memory

A relay of 450 has about 45 MB of live heap, and maps 37 MB of its binary, which all relays of a machine share.

| Cause | Size | Now |
|---|---|---|
| A relay that waits for cores was treated as one under a quota, so its heap grew to 2.5 times what is live. It also took no more huge pages: 25 MB of 110 were. | 5 MB in the mean, and about 12 in small runs | Twice what is live, and 76 MB of 100 |
| Each of a stream's four prepared frames came to hold a keyframe's room | 4.5 MB live | About 2. The first fix made it 5.7: entries beyond a slice's length still pointed into that room. |
| `{0,62}` of Unicode's letters, in the check of names, compiles to 62 copies | 1.5 MB live | The length is checked apart |
| The binary | 5 MB more than `0e3df26c` | Unchanged |

## The floor

Cores at full size, from profiles of the whole machine, before these changes but for the cipher's. The first columns are what is left if relays and lab had no logic at all, with today's packets and sends.

| The kernel | The cipher | Checksums | **Those three** | All logic and the runtime | The aims, together |
|---|---|---|---|---|---|
| 9.4 | 2.6 | 0.3 | **12.3** | 11.7 | 17.7 |

So the aims need the logic at under half of its cost. No function of it takes over 2% of a relay or a worker, but for reading ahead.
A relay's sends are 28% of it, of which the copy is under a quarter. A viewer gets 19 a second for 15 frames of a tile, so fewer would mean later tiles. Its ten reports a second are Chromium's.

## Wrong guesses

- That two fifths of the relays' CPU is fixed, as a line through small and large relays says. Links, their reads and their sends are about 16%, and the scheduler 3%.
- That one line of source would stand out. In a small run, nothing but the loads that read ahead takes over 0.7%.
