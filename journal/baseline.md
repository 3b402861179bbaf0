# The baseline

The baseline is `ba52ad0`: the first commit on which seed 1 of the full-size all-hands was valid on one machine and broke nothing.
Later versions are measured against it. [The manual](../docs/figures.md) has today's figures.

```sh
trunkline lab run scenarios/harborline.yaml
```

One run, on a 32-core AMD EPYC virtual machine with a little other work at the lowest priority.

| Promise | Checked | Violations |
|---|---|---|
| `one_copy` | 2,847,096 | 0 |
| `no_loops` | 16,597,829 | 0 |
| `ordered_once` | 1,131,889,595 | 0 |
| `acks_survive` | 85,183 | 0 |
| `resume_3s` | 207,575 | 0 |
| `keyframe_rate` | 4,982 | 0 |
| `base_last` | 1,546,748 | 0 |
| `explicit_refusal` | 2,110,369 | 0 |

| Figure | p50 | p99 |
|---|---|---|
| Switch excess, ms; none of 465,479 missed | 130 | 449 |
| Frozen share | 0.0125 | 0.047 |
| Frozen share, thin last miles | 0.038 | 0.075 |
| Stage delay excess, ms | 31 | 214 |
| Tile delay excess, ms | 75 | 364 |
| Ack excess, ms | 158 | 285 |
| Join excess, ms | 137 | 994 |
| Resume on surviving relays, ms | 790 | 1,680 |
| Resume when displaced, ms | 654 | 1,668 |

It delivered 33.2 Gbps. Relays took 13.9 cores, or 866 attendees a core, and the largest had 147 MB. The lab took 10.8 cores.
Trunk overhead was 1.19.
The asked-layer share was 0.985, so by the lab's rule these speed figures do not count.

## The starting point under the stricter judge

`c2c3755` has [the stricter checks](a-stricter-judge.md) and [a client that recovers as Chromium does](client-beside-chromium.md). Speed work is measured against it.
Each commit ran harborline.yaml under its own lab, alternately, on a 32-core AMD EPYC virtual machine that ran nothing else. So the columns of `1f9a429` are by a kinder judge.
Both runs of seed 1 are **void**: the host withheld cores, and the lab's feedback ran late. By the lab's rule no speed figure here counts, since every asked-layer share is under 0.99.

| Seed | `1f9a429`: 1, void | 2 | 3 | `c2c3755`: 1, void | 2 | 3 |
|---|---|---|---|---|---|---|
| Core-seconds withheld | 250 | 3 | 2 | 40 | 2 | 1 |
| `resume_3s` violations | 10 | 0 | 0 | 11,883 | 10 | 0 |
| `base_last` | 171 | 0 | 3 | 2,475 | 6 | 0 |
| `explicit_refusal` | 166 | 0 | 0 | 32 | 0 | 0 |
| Switch excess p50, p99, ms | 374, miss | 144, 932 | 142, 640 | 226, miss | 145, 818 | 132, 670 |
| Switches missed | 28,529 | 521 | 0 | 13,536 | 374 | 25 |
| Frozen share p99 | 0.504 | 0.115 | 0.085 | 0.289 | 0.106 | 0.057 |
| Asked-layer share | 0.669 | 0.948 | 0.966 | 0.841 | 0.956 | 0.973 |
| Stage delay excess p99, ms | 968 | 394 | 308 | 762 | 358 | 282 |
| Ack excess p99, ms | 768 | 708 | 710 | 740 | 724 | 716 |
| Worst resume, ms | 8,305 | 2,762 | 1,936 | 3,371 | 2,196 | 1,934 |
| Relays' cores, and the lab's | 16.0, 12.1 | 15.3, 11.8 | 15.3, 11.8 | 15.8, 12.5 | 15.5, 12.2 | 15.3, 12.0 |
| Whole run: switch excess p50, p99, ms | | | | 172, 1,260 | 135, 604 | 122, 483 |
| Stage share | | | | 0.865 | 0.959 | 0.968 |
| Asked-layer share | | | | 0.853 | 0.952 | 0.965 |
| Frozen seconds | | | | 148 | 48.4 | 35.5 |
| Load spread at the end, from 1.00 | | | | 1.23 | 1.25 | 1.24 |

Trunk overhead was 1.19 in all six, and the other promises held. We expected worse figures from the new client; two pairs show no difference beyond that between seeds.
The two examples that we have of seed 2's standstills are stages that took 3.1 and 3.7 s late in the joins, with `last_mile_congested`. The old judge did not look there.

## The head against the baseline

Whole runs, alternately, on a 32-core machine that ran nothing else; seeds 4 to 6 on a second one, whose host withheld more. Three runs were void.

| Seed | Commit | Core-seconds withheld | Violations | Switch excess p50, p99 | Switches missed | Frozen share p99 | Ack excess p99 | Worst resume | Relays' cores |
|---|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 95 | 679 | 403, miss | 15,188 | 0.404 | 502 | 4,351 | 16.1 |
| 1 | ee7b488 | 3 | 1 | 164, 1,328 | 578 | 0.174 | 722 | 2,484 | 15.9 |
| 2 | baseline | 2 | 1 | 188, 918 | 274 | 0.122 | 343 | 2,018 | 15.6 |
| 2 | ee7b488 | 1 | 0 | 130, 844 | 65 | 0.097 | 708 | 1,946 | 15.2 |
| 3 | baseline | 1 | 2 | 157, 740 | 1 | 0.076 | 341 | 2,421 | 15.0 |
| 3 | ee7b488 | 1 | 0 | 139, 640 | 0 | 0.070 | 708 | 1,812 | 15.1 |
| 4 | baseline, void | 578 | 76,493 | miss, miss | 324,157 | 0.748 | 2,008 | never | 15.5 |
| 4 | ee7b488, void | 131 | 210 | 340, miss | 22,348 | 0.458 | 756 | 6,287 | 16.5 |
| 5 | baseline | 31 | 97 | 228, 1,760 | 2,949 | 0.235 | 387 | 2,847 | 15.7 |
| 5 | ee7b488, void | 70 | 178,020 | 730, miss | 155,848 | 0.691 | 1,680 | never | 16.9 |
| 6 | baseline | 32 | 155 | 225, 1,560 | 628 | 0.153 | 326 | 3,428 | 15.6 |
| 6 | ee7b488 | 7 | 4 | 164, 1,396 | 1,247 | 0.133 | 718 | 1,985 | 15.6 |

Only the pairs of seeds 2 and 3 had equal machines. There the p50 is 31 and 11% lower and the p99 8 and 14%, which is less than seeds differ, and acknowledgements take twice as long.

Each commit collapsed once, and the head did so with less withheld. Its 178,020 are mostly `resume_3s` and `explicit_refusal`, but **78 are `ordered_once`, and are not traced**. In the example that we have, an
attendee was sent a high layer from 47 packets back. The clients' sockets dropped packets in that run. One guess: a relay forgets a client's position in a stream after 10 s, and relays may have lagged by more.
The baseline's collapse also broke `acks_survive` 396 times and `one_copy` 40 times; the head's broke neither.

### Earlier heads

On the baseline's own machine `9e4beb0` gave a p99 of 455 ms with seed 2, and 542 in a void run of seed 1. The rest are whole runs, alternately, on two other 32-core machines that ran nothing else. Their hosts withheld cores by very different amounts, and that decides the figures.
**No gain or loss is shown.** A miss is a p99 that fell on a missed switch.

| Seed | Commit | Core-seconds withheld | Valid | Violations | Switch excess p50, p99 | Frozen share p99 | Relays' cores |
|---|---|---|---|---|---|---|---|
| 1 | baseline | 188 | yes | 211 | 376, miss | 0.339 | 15.6 |
| 1 | b9b113d | 14 | yes | 5 | 180, 844 | 0.150 | 15.1 |
| 2 | baseline | 4 | yes | 2 | 172, 820 | 0.105 | 15.2 |
| 2 | b9b113d | 2 | yes | 14 | 152, 780 | 0.099 | 14.9 |
| 3 | baseline | 1 | yes | 1 | 151, 708 | 0.070 | 14.8 |
| 3 | b9b113d | 2 | yes | 0 | 155, 726 | 0.091 | 15.1 |
| 4 | baseline | 632 | no | 3,733 | 1,752, miss | 0.777 | 15.4 |
| 4 | 9e4beb0 | 619 | no | 2,336 | 1,432, miss | 0.707 | 15.4 |
| 5 | baseline | 196 | yes | 274 | 330, miss | 0.376 | 15.7 |
| 5 | 9e4beb0 | 219 | no | 294 | 386, miss | 0.466 | 15.7 |
| 1 | baseline | 466 | no | 8,307 | 910, miss | 0.574 | 15.6 |
| 1 | 9e4beb0 | 422 | no | 3,212 | 974, miss | 0.711 | 16.1 |

Where little was withheld, all violations were of `base_last`. The others also broke `explicit_refusal` and `resume_3s`, and the four worst `one_copy`: in the
examples that we read, mostly a gateway that had stalled for 300 ms or more sent what its successor sent too. None broke `ordered_once`, `acks_survive`, `no_loops` or `keyframe_rate`.

## Before it

Seed 1, on a quiet machine. The crowd may be 25 ms late at p99 and 200 ms at worst, so no run of 12,000 was valid.

| Commit | Attendees | Crowd's lag: p99, worst | Violations | Switch excess p50, p99 | Relays' cores |
|---|---|---|---|---|---|
| An earlier form of 009e6d5 | 12,000 | 15, 249 | 5 `base_last` | 158, 770 | 15.2 |
| 7a9e710, with debugging output | 12,000 | 15, 363 | 9 `base_last` | 203, 794 | 15.8 |
| 39f32bf, with three browsers | 12,000 | 40, 697 | 4 `base_last` | 207, 852 | 15.6 |
| 39f32bf | 12,000 | 13, 291 | 12 `base_last` | 185, 764 | 15.7 |
| bc619e8 | 9,000 | 13, 229 | 0 | 119, 347 | 13.5 |
| 39f32bf | 9,000 | 9, 145: valid | 0 | 133, 405 | 13.6 |

[A busy machine](a-busy-machine.md) traces the violations.

### Old against new, at half size

Half the audience, alternately, on a machine that ran nothing else. Its host held the cores back by very different amounts, and
more for the old commit in every pair, so the gain is overstated. The third pair is the fairest.

| Seed | Commit | Core-seconds held back | Valid | Violations | Switch excess p50, p99 | Frozen share p99 | Relays' cores |
|---|---|---|---|---|---|---|---|
| 1 | 3de98ec | 615 | no | 7,547 | 230, missed | 0.201 | 13.3 |
| 1 | 6c5b69e | 258 | yes | 0 | 97, 390 | 0.052 | 11.1 |
| 2 | 3de98ec | 336 | no | 8,971 | 149, 1,860 | 0.143 | 13.0 |
| 2 | 6c5b69e | 188 | no | 0 | 97, 371 | 0.039 | 10.8 |
| 3 | 3de98ec | 39 | no | 5,290 | 104, 740 | 0.095 | 12.7 |
| 3 | 6c5b69e | 6 | yes | 0 | 85, 238 | 0.023 | 10.5 |
