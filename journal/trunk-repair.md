# Repairing loss on a trunk

**Problem.** A speaker's keyframe is 32 packets and crosses up to three trunks that each lose 1%, so most
arrive with a hole. A resend costs that trunk's round trip, up to 174 ms. A resend of a packet that was only
late is also a copy, which `one_copy` forbids. All repair must fit in an overhead of 1.25.

## The code

Each link has one sliding window over all its streams, and a Cauchy code that can make a new row over any run
of packets at any time. Rows are sent ahead of loss, and a report of a loss is answered with more rows. So no
answer is ever a copy, and a report may be early or repeated at no risk. Three designs were set aside on paper, and not built:

| Design | Why not |
|---|---|
| Plain resends | The sender cannot tell a lost packet from a late one, so some resends are copies. |
| Block codes | A repair waits for the block's end, and a thin trunk fills blocks slowly. Loss beyond a block's rows needs a second mechanism. |
| A separate lane for the speaker | Its rows would protect nobody else, and its losses would be noticed only by its own next packet. |

## How much parity, and where

Three policies were built and run in the simulator. Parity's CPU goes with its bytes: each row sums the last 150 ms
of packets, at most 128. CPU itself was not measured.

*All-hands* is harborline.yaml with 2% of the audience, 4 s of joining, 30 s and no faults; seeds 1 and 2.

| Policy | Commit | Switch excess p99, ms | Frozen share p99 | Trunk overhead | Parity over media | Trunk packets, thousands |
|---|---|---|---|---|---|---|
| Only on request, reported after 2 ms | 59cebb5 | 632, 190 | 0.032, 0.032 | 1.04 | 0.02 | 452, 443 |
| The same share for every packet | 81b9e8f | 98, 88 | 0.0009, 0.0024 | 1.19 | 0.17 | 492, 482 |
| The speaker's keyframes first (kept) | | 98, 88 | 0.0024, 0.0016 | 1.19 | 0.17 | 492, 482 |

We expected favouring the speaker to win here, and it ties: these trunks are busy, so rows that other streams earn
follow a keyframe closely. It wins on a thin trunk. The next table is one meeting of small-meetings.yaml for 120 s, with
losses in bursts of 3; seeds 1 to 5, under 200 samples each.

| Policy | Switch excess p99, ms | Trunk overhead |
|---|---|---|
| Only on request | 570, 140, 114, 308, 134 | 1.06 |
| The same share for every packet | 63, 142, 97, 128, 160 | 1.22 to 1.23 |
| The speaker's keyframes first (kept) | 64, 61, 61, 66, 64 | 1.22 to 1.23 |

## Tiles after a burst

With 60 s of the all-hands in follow mode, the frozen share's p99 was 0.0057, over the target of 0.005. A list of the freezes
showed 15 fps tiles whose sender was behind a bursty trunk, with gaps of 200 to 270 ms and many of them at 200 to 202.
Such a tile can lose 133 ms, and the round trip takes about 120. We suspected too little parity, but the rest was our own waiting:

| Wait | Now |
|---|---|
| 15 ms before a loss is reported | None for three or more packets in a row |
| Up to 16 ms for company, at each hop inside a region | None for a packet that two later ones have passed |
| Up to 34 ms for the stage's next frame | Never beyond 185 ms after the tile's last frame |

With all three the same run gave 0.0004, and parity stayed at 0.174 of media. They were not measured apart.
