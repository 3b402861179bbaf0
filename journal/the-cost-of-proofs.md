# What the fixes to recordings, endings and limits cost

Several fixes touch joins or media: admission at a limit, the floor's claims, going live, the head count, and sessions that move. So the all-hands ran at 1aff1469 and at 5a378c1a in turn, on a shared 32-core AMD EPYC virtual machine:

    trunkline lab run scenarios/harborline.yaml --seed N

**All six runs are void,** since the machine's host withheld CPU. They show no large cost, and cannot show a small one.

| Seed | Build | Core-seconds withheld | Violations | Joins refused | Relays' cores | Asked-layer share | Join p99, ms | Ack p99, ms | Largest relay, MB |
|---|---|---|---|---|---|---|---|---|---|
| 301 | old | 1,369 | 7,875 | 9,146 | 7.1 | 0.71 | 34,432 | 684 | 105 |
| 301 | new | 1,100 | 2,958 | 2,152 | 10.8 | 0.46 | 8,416 | 860 | 146 |
| 302 | old | 431 | 2,814 | 0 | 11.9 | 0.64 | 1,644 | 1,108 | 169 |
| 302 | new | 86 | 26 | 0 | 12.6 | 0.93 | 1,120 | 728 | 161 |
| 303 | old | 128 | 169 | 0 | 12.7 | 0.89 | 1,132 | 762 | 158 |
| 303 | new | 52 | 15 | 0 | 12.4 | 0.94 | 3,408 | 496 | 170 |

The last run's slow joins came as the host withheld 8.8 cores. No run had a copy, a loop or a packet out of order. The first three broke `acks_survive`, 73, 12 and 28 times.

## With the fixes to sessions, keyframes and thin lines

The same, at 1aff1469 and 503a6fcf. Five runs are void and broke promises. The new build had the busier host in two pairs of three, so they again cannot show a small cost.

| Seed | Build | Core-seconds withheld | Verdict | Relays' cores | Asked-layer share | Frozen, s | Largest relay, MB |
|---|---|---|---|---|---|---|---|
| 401 | old | 245 | void | 13.0 | 0.88 | 90 | 173 |
| 401 | new | 911 | void | 11.7 | 0.51 | 336 | 143 |
| 402 | old | 599 | void | 12.0 | 0.67 | 230 | 157 |
| 402 | new | 348 | void | 12.7 | 0.84 | 147 | 170 |
| 403 | old | 77 | no promise broke | 12.9 | 0.97 | 35 | 188 |
| 403 | new | 231 | void | 13.2 | 0.84 | 119 | 177 |
| 404, on another such machine | new | 83 | no promise broke | 12.3 | 0.99 | 15 | 160 |

## With new sessions, unpaced visits and the fixes to drains

The same with `--audience 0.5`, at e234fa3c and fac5f042. The two pairs on a quiet host show no cost beyond 3% of the relays' CPU and 4 MB each.

| Seed | Build | Core-seconds withheld | Verdict | Relays' cores | Join p99, ms | Ack p99, ms | Frozen, s | Largest relay, MB |
|---|---|---|---|---|---|---|---|---|
| 501 | old | 30 | no promise broke | 8.05 | 1,010 | 215 | 3.5 | 113 |
| 501 | new | 19 | no promise broke | 8.03 | 984 | 200 | 4.8 | 117 |
| 502 | old | 244 | a promise broke | 8.30 | 1,076 | 305 | 7.1 | 142 |
| 502 | new | 250 | void, and a promise broke | 8.26 | 1,014 | 466 | 19.7 | 143 |
| 503 | old | 40 | no promise broke | 7.76 | 1,028 | 191 | 2.3 | 113 |
| 503 | new | 17 | no promise broke | 8.02 | 1,008 | 176 | 1.9 | 115 |

The lab counts none of these figures toward its targets. In the quiet runs of both builds, thin last miles lacked base layers that fit.

## With the fixes to moves at `max_sources` and to stalled mutes

The same at half the audience, at e234fa3c and 442cbcd2. All six runs are valid, and broke no promise. The relays' CPU follows what the host withheld, and shows no cost.

| Seed | Build | Core-seconds withheld | Relays' cores | Join p99, ms | Ack p99, ms | Frozen, s | Largest relay, MB |
|---|---|---|---|---|---|---|---|
| 601 | old | 26 | 8.58 | 1,040 | 206 | 2.9 | 113 |
| 601 | new | 10 | 8.32 | 1,068 | 197 | 3.1 | 112 |
| 602 | old | 4 | 8.13 | 1,000 | 188 | 2.8 | 112 |
| 602 | new | 4 | 8.17 | 1,006 | 192 | 3.3 | 112 |
| 603 | old | 2 | 7.87 | 982 | 177 | 3.2 | 113 |
| 603 | new | 14 | 8.44 | 1,076 | 268 | 2.6 | 101 |

## The last build

At full size, at 1aff1469 and 79344da0, which has all of these fixes. The two pairs on a quiet host show no cost: the relays' CPU differs by +3% and -1%.

| Seed | Build | Core-seconds withheld | Verdict | Relays' cores | Asked-layer share | Join p99, ms | Ack p99, ms | Frozen, s | Largest relay, MB |
|---|---|---|---|---|---|---|---|---|---|
| 801 | old | 295 | 3 of `resume_3s` | 12.6 | 0.883 | 1,236 | 598 | 86 | 174 |
| 801 | new | 559 | void; 2 of `resume_3s`, 22 of `base_last` | 12.4 | 0.758 | 6,144 | 636 | 141 | 154 |
| 802 | old | 2 | no promise broke | 12.4 | 0.988 | 1,128 | 385 | 17 | 165 |
| 802 | new | 1 | no promise broke | 12.7 | 0.988 | 1,148 | 375 | 19 | 178 |
| 803 | old | 3 | no promise broke | 12.7 | 0.987 | 1,088 | 354 | 19 | 176 |
| 803 | new | 1 | no promise broke | 12.5 | 0.989 | 1,056 | 350 | 16 | 169 |

[The manual's figures](../docs/figures.md#the-all-hands) are from another such machine, whose host withheld 10 to 20 core-seconds a run. They are better than these, but the pairs above show that the fixes are not why.

There `harborline-outages` at 0.4, seed 913, was valid, with 10 breaches of `resume_3s` and 9 of `explicit_refusal`: the same counts as at 1aff1469. The eight that the report prints are all one attendee's, who [left the silent region late](bug-a-slow-line-leaves-a-silent-region.md).

Each bug's page has its own cost.
