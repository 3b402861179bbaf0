# The all-hands after brief flushes

These are all the runs behind [the manual's figures](../docs/figures.md), on 32-core AMD EPYC virtual machines. Each build ran under its own lab, so a difference can be the lab's.
"Withheld" is the core-seconds for which the run's cores waited for the machine's host. Times are in ms, and all but resumes are excess. No violation is traced, and at most three examples of each promise were kept.

## Full size

The whole `harborline.yaml`, with the builds in turn. Each cell has seeds 201, 202 and 203. Seed 201 ran on another machine, and on bf876361, whose product code is a0dc032b's. No run refused a join.
Our script failed on ba52ad0's first report, so a ? marks what was lost. That run was not repeated.

| | a0dc032b | a210a47d | ba52ad0 |
|---|---|---|---|
| Withheld | 30, **507**, 1 | 3, 3, 1 | 2, 1, 1 |
| Valid | Not 202: the shaper lagged | None: the lab's feedback ran late | All |
| Violations | 0, **114 of `base_last` and 21 of `resume_3s`**, 0 | 0, 0, 0 | **Some**, 0, 0 |
| Switch p50 | 168, missed, 158 | 170, 188, 168 | ?, 180, 140 |
| Switch p99 | 688, missed, 462 | All missed | ?, 688, 662 |
| Missed switches, of about 460,000 | 3,542; 250,505; 24 | 70,491; 122,832; 64,204 | ?, 69, 0 |
| Switch p99 at any layer, faults included | 465, 812, 373 | 495, 463, 447 | |
| Asked-layer share | 0.976, 0.658, 0.985 | 0.925, 0.871, 0.904 | ?, 0.948, 0.963 |
| Frozen share p99 | 0.066, 0.428, 0.032 | 0.124, 0.171, 0.160 | ?, 0.103, 0.081 |
| Frozen seconds | 25, 202, 20 | 66, 84, 73 | |
| Stage delay p99 | 302, 712, 269 | 260, 325, 259 | ?, 354, 312 |
| Tile delay p99 | 413, 628, 424 | 330, 354, 339 | ?, 518, 548 |
| Ack p99 | 413, 638, 377 | 371, 363, 368 | ?, 320, 325 |
| Worst resume, surviving relays | 1,543; 2,810; 1,501 | 2,869; 1,801; 1,493 | ?; 2,321; 1,845 |
| Worst resume, displaced | 1,771; 2,626; 1,826 | 1,796; 1,931; 1,900 | ?; 2,221; 1,634 |
| Delivered, Gbps | 32.9, 25.4, 33.1 | 31.3, 29.6, 31.1 | ?, 33.1, 33.1 |
| Relays' cores | 12.8, 13.2, 13.0 | 13.6, 13.4, 13.8 | 15.2, 15.2, 14.8 |
| The lab's cores | 12.7, 13.4, 12.6 | 13.0, 12.9, 12.9 | 11.8, 11.6, 11.1 |
| Largest relay, MB | 169, 157, 164 | 205, 200, 213 | 141, 145, 147 |

Only on seed 203 did all three have a quiet host. There the relays take 0.94 of a210a47d's CPU and 0.88 of ba52ad0's, and freeze far less.
Against ba52ad0 the median switch, acknowledgements and memory are worse. The examples of seed 202's violations are from the joins.

## The last build's other runs

One run each, and all valid, with no violation and no join refused. "Short" is cut to 20 s with no faults. Seed 204's builds ran side by side on 8 cores each, beside `short-of-cpu`. At most 5 core-seconds were withheld.

| Scenario, seed | Build | Switch p50 / p99 | Asked layer | Frozen share p99 | Stage; tile delay p99 | Ack p99 | Cores | MB |
|---|---|---|---|---|---|---|---|---|
| Short `harborline-sound`, 202 | a0dc032b | 212 / 1.8% missed | 0.950 | 0.168 | 445; 514 | 564 | 14.01 | 154 |
| The same at 0.5 | a0dc032b | 82 / 253 | 0.998 | 0.012 | 206; 442 | 250 | 9.44 | 98 |
| | a210a47d | 100 / 223 | 0.994 | 0.030 | 200; 244 | 238 | 10.45 | 87 |
| Short `harborline` at 0.5, 202 | a0dc032b | 68 / 162 | 0.9996 | 0.003 | 184; 420 | 162 | 7.80 | 94 |
| `big-relay`, 206 | bf876361 | 54 / 99 | 0.9999 | 0.0007 | 86; 428 | 137 | 3.97 | 452 |
| `ordinary-lines`, 204 | a0dc032b | 141 / 1.5% missed | 0.995 | 0.012 | 233; 475 | 244 | 2.11 | 75 |
| | 93fcb809 | 140 / 1.6% missed | 0.994 | 0.014 | 190; 346 | 244 | 2.05 | 74 |
| | a210a47d | 153 / 1.2% missed | 0.995 | 0.013 | 175; 317 | 243 | 2.22 | 67 |
| `one-relay`, 204 | a0dc032b | 32 / 49 | 0.9997 | 0.002 | 173; 197 | 50 | 0.191 | 82 |
| | 93fcb809 | 38 / 61 | 0.9998 | 0.003 | 171; 203 | 52 | 0.197 | 84 |
| | a210a47d | 36 / 51 | 0.9994 | 0.004 | 173; 200 | 58 | 0.215 | 77 |
| `short-of-cpu`, 203 | a0dc032b | 56 / 30% missed | 0.779 | 0.171 | 184; 404 | 317 | 1.60 | 138 |

- With sound at half size, the relays take 0.90 of a210a47d's CPU, where the aim is 0.6.
- The missed switches of `ordinary-lines` are not new. **Its pictures are later,** tiles most.
- `big-relay` ran after [five void runs](#while-the-host-withheld-up-to-half-of-the-cores), once a short load had shown that the host was quiet.
- `short-of-cpu` had 129 frozen seconds. Its events' stage shares were 0.973, 0.903, 0.985 and 0.961, and 0.751 at the crash.

**The fault matrix** of a0dc032b ran on seed 207, four scenarios at a time on each 8 cores. 48 held, and **`zone-and-office` broke `base_last` twice.** No example was kept.

## Sound, the show, outages and offices

One run each of 0eeb68f3 on seed 201. None refused a join or a change, or ended a session.

- **Show** is `harborline-show.yaml` at `--audience 0.4`. **Outages** is [the same 220 s as before](twelfth-runs.md#the-show-outages-and-offices), at 0.25.
- `office-relays.yaml` had 24 cores, beside the comparison with LiveKit.

| | `harborline-large` | Show | Outages | `office-relays` |
|---|---|---|---|---|
| Withheld | 20 | 24 | 2 | 1 |
| Valid | Yes | Yes | **No:** a request left 201 ms late, where 200 is allowed | Yes |
| Violations | **1 of `resume_3s`** | 0 | **1 of `resume_3s`** | **2 of `base_last`** |
| Switch p50 / p99 | 168 / 507 | 72 / 204 | 65 / 321 | 62 / 167 |
| The same at any layer, faults included | 160 / 518 | 68 / 165 | 61 / 408 | 56 / 126 |
| Missed switches | 152 | 606 | 930 | 198 |
| Asked-layer share | 0.976 | 0.990 | 0.9985 | 0.997 |
| Frozen share p99; frozen seconds | 0.042; 35 | 0.077; 14 | 0.007; 21 | 0.051; 35 |
| Stage; tile delay p99 | 278; 396 | 96; 352 | 213; 357 | 131; 199 |
| Ack p99 | 389 | 195 | 128 | 69 |
| Worst resume: surviving; displaced | 1,850; 3,135 | 2,584; 1,551 | 2,987; 2,987 | 2,996; 1,507 |
| Trunk; client overhead | 1.246; 1.169 | 1.217; 1.185 | 1.206; 1.174 | 1.306; 1.158 |
| Relays' cores; the lab's | 12.78; 13.74 | 9.28; 8.09 | 6.52; 5.72 | 2.66; 5.27 |
| Largest relay, MB | 494 | 138 | 101 | 91 |

- **Large.** A crashed relay's attendee had a tile back after 3.17 s.
- **Show.** `messages_survive` held in 8.2 million checks, and messages took 435 / 974 ms. The recording lacked nothing, was ready in 1.4 s, and its sound was at most 31 ms from its picture.
  Thin last miles lacked base layers that fit, so its speed and cost do not count.
- **Outages.** A viewer of the silent region, on a congested last mile, had the stage back after 3.03 s. At the end 0.4% were abroad.
- **Offices.** Both violations are of one shop with no relay, 6 and 7 s into the joins: 4 of 132 and 12 of 489 base packets overflowed. The worst office had a stage share of 0.946, lost 0.8% of its sound, and had an overhead of 1.315.

## Against LiveKit 1.13.11

0eeb68f3 on cores 24 to 31. `office-relays` and then `ordinary-lines` ran on the others until the third round. No packet was missing, wrong or repeated.

| Rounds 1, 2 and 3 | Trunkline | LiveKit |
|---|---|---|
| Attendees a core | 765, 805, 890 | 96, 108, 120 |
| Peak MB | 75, 73, 76 | 538, 533, 549 |
| Stage delay p50 | 16.8, 18.5, 34.0 | 4.8, 4.4, 3.1 |
| Stage delay p99 | 49.2, 48.2, 46.4 | 12.1, 10.5, 7.5 |
| Tile delay p50 | 40.6, 41.1, 40.1 | 2.2, 2.0, 1.6 |
| Tile delay p99 | 72.0, 71.5, 70.5 | 6.6, 5.8, 4.0 |
| Switch p50 | 81, 82, 84 | 217, 200, 188 |
| Switch p99 | 110, 98, 96 | 234, 236, 211 |

These times are whole, not excess. **The stage is later than in [the last comparison](earlier-measurements.md#against-livekit-1135-and-mediasoup),** which had 4.3 / 8.1 ms.

## Small scenarios

0eeb68f3 on seeds 201, 202 and 203, side by side on 8 or 10 cores each. All were valid, and none broke a promise or refused a join.

| | `ordinary-lines` | `one-relay` | The same, `--no-gro` |
|---|---|---|---|
| Withheld | 0 | 0 | 11, 9, 9 |
| Switch p50 | 136, 136, 130 | 31, 29, 28 | 43, 36, 39 |
| Switch p99 | All missed: 266, 319 and 269 of 22,300 | 56, 62, 52 | 120, 103, 104 |
| The same at any layer | 236, 238, 302 | 53, 55, 52 | 74, 103, 104 |
| Asked-layer share | 0.9961, 0.9961, 0.9956 | 0.9997, 0.9993, 0.9997 | 0.9997, 0.9990, 0.9997 |
| Frozen share p99 | 0.0135, 0.0126, 0.0137 | 0.001, 0.005, 0.003 | 0.002, 0.005, 0.002 |
| Stage delay p99 | 194, 184, 190 | 178, 152, 160 | 186, 222, 160 |
| Tile delay p99 | 394, 435, 466 | 222, 198, 206 | 222, 206, 204 |
| Speech lost, % | 0.77, 1.10, 0.72 | | |
| Thin lines' frozen share p50 | 0.026, 0.029, 0.028 | | |
| Their time at any layer | 0.9860, 0.9845, 0.9849 | | |
| Client overhead | 1.18 | 1.19 to 1.20 | 1.19 to 1.20 |
| Relays' cores | 1.94, 1.90, 1.91 | 0.207, 0.203, 0.204 | 0.317, 0.301, 0.309 |
| Largest relay, MB | 74, 75, 73 | 84, 86, 84 | 85, 86, 83 |

## While the host withheld up to half of the cores

**All these runs are void.** They show what a starved machine does, and compare nothing. "Sound" is `harborline-sound.yaml` at `--audience 0.5`, cut to 30 s with no faults. `short-of-cpu` ran side by side on 8 cores each.

| Scenario | Build | Seed | Withheld | Joins refused | Switch p99 | Asked layer | `resume_3s` | `explicit_refusal` | `base_last` | `acks_survive` |
|---|---|---|---|---|---|---|---|---|---|---|
| `big-relay` | 0eeb68f3 | 201 | 575 | 3,254 | Missed | 0.933 | 0 | 0 | 0 | 0 |
| | | 202 | 331 | 3,398 | 184 | 0.997 | 0 | 0 | 0 | 0 |
| | | 203 | 303 | 542 | 206 | 0.9995 | 0 | 0 | 0 | 0 |
| | 76ed97b7 | 204 | 411 | 3,923 | 292 | 0.986 | 0 | 0 | 0 | 0 |
| | | 205 | 420 | 3,574 | 286 | 0.995 | 0 | 0 | 0 | 0 |
| Sound | a210a47d | 201 | About 1,680 | 3,356 | Missed | 0.05 | 22,198 | 6 | 10 | 31 |
| | 76ed97b7 | 201 | 1,387 | 3,931 | Missed | 0.12 | 12,039 | 954 | 49 | 76 |
| `short-of-cpu` | 93fcb809 | 201 | 454 | 1,043 | Missed | 0.45 | 4,862 | 370 | 2 | 11 |
| | | 202 | 448 | 1,036 | Missed | 0.45 | 5,615 | 1,216 | 2 | 5 |
| | 76ed97b7 | 201 | 427 | 499 | Missed | 0.33 | 8,591 | 1,460 | 0 | 11 |
| | | 202 | 425 | 561 | Missed | 0.32 | 8,649 | 1,753 | 34 | 32 |

The examples of `acks_survive` are refusals with `no_quorum`, but for 76ed97b7 with sound: there an acknowledged session "was given up for a new one". No run broke `one_copy`, `no_loops` or `ordered_once`.
