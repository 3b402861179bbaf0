# The all-hands after recordings, office relays and the work on shedding

These are all the runs of this comparison, on a 32-core AMD EPYC. Each build ran under its own lab, so a difference can be the lab's.
"Withheld" is the core-seconds for which the machine waited for its host. Times are in ms, and all but resumes are excess. No violation is traced, and only two examples of each promise were kept.

## Full size

`trunkline lab run scenarios/harborline.yaml --seed N`, with the builds in turn. Each cell has seeds 101, 102 and 103. No run refused a join or a change.

| | d72f4f24 | 41f3708f |
|---|---|---|
| Withheld | 100, 8, 1 | 2, 1, 1 |
| Valid | Not 103: the lab's feedback was once 401 ms late, where 400 is allowed | All |
| Violations | 0, 1 of `base_last`, 0 | 0, 0, 0 |
| Switch p50 | 244, 171, 158 | 164, 160, 147 |
| Switch p99 | Missed, missed, 620 | 624, 632, 509 |
| Missed switches, of about 460,000 | 134,043; 23,058; 1,923 | 1,500; 3; 383 |
| Switch p50 at any layer, faults included | 167, 149, 141 | 144, 142, 137 |
| The same at p99 | 604, 483, 458 | 495, 477, 454 |
| Asked-layer share | 0.830, 0.947, 0.965 | 0.973, 0.974, 0.978 |
| Frozen share p99 | 0.247, 0.123, 0.091 | 0.075, 0.063, 0.051 |
| Frozen seconds | 111, 53, 41 | 33, 33, 28 |
| Stage delay p99 | 428, 266, 238 | 255, 239, 233 |
| Tile delay p99 | 439, 315, 289 | 304, 309, 278 |
| Join p50 | 79, 58, 55 | 54, 50, 54 |
| Ack p99 | 471, 372, 378 | 393, 403, 378 |
| Worst resume, surviving relays | 2,374; 1,786; 1,361 | 1,250; 1,545; 1,390 |
| Worst resume, displaced | 1,741; 1,876; 1,648 | 1,799; 2,235; 1,792 |
| Delivered, Gbps | 28.6, 32.3, 32.9 | 33.0, 33.2, 33.1 |
| Client overhead | 1.164, 1.147, 1.144 | 1.143, 1.142, 1.143 |
| Relays' cores | 12.2, 12.4, 12.3 | 12.3, 12.3, 12.1 |
| The lab's cores | 13.5, 13.3, 12.9 | 12.3, 12.2, 11.8 |
| Largest relay, MB | 170, 183, 161 | 170, 185, 185 |

d72f4f24 had the busier host on two seeds, so seed 103 is the fairest, though its run there is just void. On it the frozen time falls by 31%, and the switch at p99 by 18%.
The relays cost what they did. The lab takes a core less, which may be part of the gain. The displaced resume later on all three seeds.
The asked-layer share is under 0.99, so no speed or cost figure counts, and [the speed targets](../docs/figures.md#the-all-hands) are missed.

## Two relays a region

`harborline-large.yaml`, whole and in turn, on seeds 104, 105 and 106. No run refused a join or a change.

| | d72f4f24 | ff3c3aba |
|---|---|---|
| Withheld | 14, 1, 2 | 1, 1, 1 |
| Valid | Not 106: the lab's feedback was once 434 ms late | All |
| Violations of `resume_3s` | **21, 300, 36** | **11, 0, 2** |
| Violations of `explicit_refusal` | **2**, 0, 0 | **1**, 0, 0 |
| Switch p50 | 172, 153, 166 | 166, 160, 157 |
| Switch p99 | All missed | 602, 522, 638 |
| Missed switches | 11,501; 17,895; 8,117 | 2,016; 1,161; 1,788 |
| Switch p99 at any layer, faults included | 497, 612, 507 | 479, 576, 437 |
| Asked-layer share | 0.938, 0.953, 0.950 | 0.962, 0.969, 0.969 |
| Frozen share p99 | 0.100, 0.087, 0.094 | 0.063, 0.058, 0.061 |
| Frozen seconds | 75, 60, 64 | 52, 46, 44 |
| Stage delay p99 | 265, 232, 235 | 239, 237, 223 |
| Ack p99 | 373, 352, 339 | 334, 359, 370 |
| Worst resume, surviving relays | 2,709; 2,681; 2,440 | 2,505; 2,854; 2,473 |
| Worst resume, displaced | 3,247; 4,672; 3,549 | 3,610; 2,827; 3,044 |
| Relays' cores | 12.2, 12.4, 12.5 | 12.5, 12.6, 12.4 |
| The lab's cores | 14.0, 13.8, 14.1 | 13.3, 13.2, 13.0 |
| Largest relay, MB | 476, 445, 357 | 523, 490, 476 |

Each example of a late picture is of a crashed relay's attendee. The missing notices were on its neighbour, for tiles with frames left out. On seeds 105 and 106 the first crash hit a different relay in each build.
An earlier build's [1,140 violations on a busy host](a-switch-on-a-full-machine.md#bells-and-threads-a-second-time) did not recur, but ff3c3aba never had a busy host. Its largest relay is larger on every seed.

## The show, outages and offices

3ebbc670 ran alone. No run refused a join or a change, or ended a session.

- **Show** is `harborline-show.yaml` with its recording at `--audience 0.4`, on seeds 107, 108 and 109. The others ran on seed 110.
- **Outages** is the all-hands at `--audience 0.25` for 220 s, with [the same four faults as before](eleventh-runs.md#activity-and-outages). Three relays are added to eu-west at 160 s, and three leave it at 190 s.
- `offices.yaml` has 1,660 attendees, and `office-relays.yaml` 3,800. Both ran at full size, the second from a copy that was named `offices`.

| | Show | Outages | `offices.yaml` | `office-relays.yaml` |
|---|---|---|---|---|
| Withheld | 115, 19, 5 | 39 | 0 | 5 |
| Valid | All | **No:** a request left 274 ms late | Yes | Yes |
| Violations | 0, **1 of `recording_whole`**, 0 | **16 of `resume_3s`** | **17 of `base_last`** | **19 of `base_last`, 12 of `resume_3s`** |
| Relays' cores | 10.06, 9.77, 9.55 | 6.80 | 1.88 | 2.87 |
| The lab's cores | 8.49, 8.23, 8.00 | 6.06 | 2.12 | 5.86 |
| Switch p50 | 77, 73, 69 | 71 | 53 | 64 |
| Switch p99 | 262, missed, 168 | 301 | 75 | 1,328 |
| The same at any layer, faults included | 224, 223, 154 | 437 | 75 | 274 |
| Missed switches | 559; 4,659; 557 | 663 | 0 | 140 |
| Asked-layer share | 0.985, 0.987, 0.990 | 0.997 | 0.999 | 0.996 |
| Frozen share p99 | 0.079, 0.071, 0.079 | 0.011 | 0.007 | 0.059 |
| Frozen seconds | 19, 17, 15 | 26 | 75 | 37 |
| Stage delay p99 | 119, 106, 90 | 217 | 108 | 129 |
| Ack p99 | 278, 234, 206 | 212 | 56 | 70 |
| Worst resume, surviving relays | 2,656; 2,284; 2,965 | 3,503 | 2,991 | 2,694 |
| Worst resume, displaced | 1,735; 1,753; 1,450 | 3,503 | 1,256 | 1,462 |
| Largest relay, MB | 267, 269, 287 | 117 | 80 | 91 |
| The worst office's stage share | | | 0.965 | 0.970 |

- **Show.** On seed 108 the recording went back by 1.87 s, 0.1 s into the partition. That resembles [a known bug](bug-a-recorded-picture-is-dated-late.md). The recordings lacked at most 40, 0 and 0 ms, and were ready in 1.7, 0.8 and 1.4 s.
  The largest relay had 103 MB in an earlier build's run with no recording. `messages_survive` held in over 8.2 million checks a run. Messages took 1,028, 904 and 2,608 ms at p99, or under 790 away from faults.
- **Outages.** Both examples are one viewer of the silent region, on a congested last mile. At the end 0.6% of the audience was abroad.
- **Offices.** The examples of `base_last` are in the first 4 s of joining, on a line with no relay behind it, as in [a shared line that is found late](bug-a-shared-line-is-found-late.md). In one second 407 of 2,363 base packets overflowed.
  After an office's only relay went silent, two tiles took 3.6 and **6.2 s**, with `last_mile_congested`. The worst resumes in the table do not show them.
