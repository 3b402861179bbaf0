# The cost of one relay

All runs were on a shared 32-core machine at load averages of 10 to 110, one each. [Earlier measurements](earlier-measurements.md#what-a-relay-costs) has the figures
that stand. With stock pion clients and no loss, the profile is 55% the kernel's send path, 12% encryption and 9% inbound
packets. Nothing large was left to cut there, so the gains are all in cases that the lab's own clients never showed.

## Pion keeps asking

The first profile against pion had 9.7% in `resend`, on loopback, with no packet missing in the window. Pion plays a packet that comes by RTX, but
its NACK generator never sees it. So it asks ten times a second until 512 more packets have come, which for a tile is about 20 s.

- Each late NACK read the whole history, 3.7% of that profile. A slot now remembers how far back a search has failed. It costs four bytes.
- Each loss was resent eight times. Now, once transport-wide feedback has confirmed an RTX copy, the next resend is the packet
  itself on its own stream. A client that counts RTX does not ask again after that, so it sees no change. Pion's application gets one duplicate.

| 100 attendees, 1% loss, side by side | Duplicates | Packets asked for | Attendees a core | Tiles p99, ms |
|---|---|---|---|---|
| Always RTX | 13,122 | 86,397 | 378 | 80 |
| The packet itself after a confirmed RTX | 1,833 | 3,760 | 433 | 45 |

At first the change seemed to leave the NACKs as they were (326,504 against 332,792, with 250 attendees). The driver dropped packets
after SRTP had seen them, so the resend was rejected as a replay. It now drops them at the socket.

## One narrow path turned offload off for everybody

The kernel refuses a segmented send whose segments exceed the path's MTU, and the writer took that for a device that cannot
segment. One client on a narrow path, watching a sender of 1,400-byte packets, would have put the whole socket on the plain path for good. This was found by reading
the code for the namespace tests. Now only that run goes singly. The cost is a failed system call for each such run.

## What gained nothing

**Two shards for 250 attendees.** One shard visits 250 attendees in about 14 ms, which is why the stage misses 10 ms at p99. With 128
clients to a shard, side by side, the stage's p50 / p99 went from 10.1 / 29.4 to 6.5 / 19.5 ms, and attendees a core from 553 to 498. That still
misses, and would add a tenth to each relay of the all-hands, so it was not kept.

**Counting replays in the load.** In a rush the relay scales its measured load by the clients that have come since, though the measure
already holds their replays. Counting each join as 0.6 s more of one client admitted 4,658 of 5,000 at 1,000 a second, instead of about 4,390. But the
relay was then at 7.6 of its 8 cores, and the frozen share's p99 rose from 0.028 to 0.034. On an eighth of a core it admitted 121 viewers where 106 had been, and the test of
that passed once and failed once, when the relay got only 0.053 cores. It was taken out again. The refusals are about right, and a join must get cheaper:
in one profile of a rush the collector had 22%, SDP 13% and DTLS about 10%.

## Other runs

An earlier pair, with `-threads 3`. Its attendees sent NACKs, which the relay then handled at more cost.

| Run | Attendees a core | Peak MB | Stage p50 / p99, ms | Tiles p50 / p99, ms | Switch p50 / p99, ms | Missing |
|---|---|---|---|---|---|---|
| Trunkline | 331 | 84 | 7.2 / 22.8 | 34.2 / 76.2 | 50 / 96 | 0 of 731,000 |
| LiveKit | 85 | 990 | 26.8 / 109 | 13.9 / 50 | 250 / 353 | 0 of 741,250 |

Trunkline's other single runs gave 600, 553 and 544, with the stage's p99 at 18, 29 and 17 ms and the tiles' at 38, 47 and 38 ms.

A build that predicted its load slightly lower during joins ran `big-relay.yaml` on 4.60 cores, or 1,087 attendees a core, in 532 MB.
Its joins took 111 / 233 ms at p50 / p99, and nobody froze.

## A fair comparison

The README once said 597 attendees a core against LiveKit's 72, and a switch of 1.2 s for LiveKit. Both flattered us. LiveKit was near its four cores with 250 attendees on a shared
machine. And our synthetic camera answered a keyframe request at once, which trips LiveKit's throttle: with 50 ms of delay its switch takes about 200 ms.
The bench now has that delay, 100 attendees and mediasoup. The figures are in [the page of earlier measurements](earlier-measurements.md#against-livekit-1135-and-mediasoup).

- **mediasoup's first runs were 22% lighter**, and gave 159 and 194 a core. Its cameras had sent 289,000 packets for the others' 369,000, most likely while making up for the keyframes of the joins.
  After a warm-up of 20 s the loads are equal, and it gave 123 with two workers and 134 with one. The bench now fails on a difference of 5%.
- **Its worker crashed in the DTLS handshake** with Debian's OpenSSL 3.0.22, and not with the 3.0.8 that it pins.

## Left

- AES-CM makes its keystream a block at a time, because `cipher.NewCTR` allocates. It costs about 30% more than AES-GCM in all.
- One loop reads the port for all shards. That was 4% of the process with 4,400 attendees, but it grows with senders.
- 500 small meetings at first had no valid run, and collapsed twice on a saturated machine, where the lab fell behind. The lab ran all senders in one loop, which 480 senders of three layers were later seen to fill. With a loop for each 100, the one run so far was valid. Whether the relay had a part in those collapses is not known.
