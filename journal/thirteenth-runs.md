# The all-hands after brief flushes

These are all the runs behind [the manual's figures](../docs/figures.md), on 32-core AMD EPYC virtual machines. Each build ran under its own lab, so a difference can be the lab's.
"Withheld" is the core-seconds for which the run's cores waited for the machine's host. Times are in ms, and all but resumes are excess. No violation is traced, and only one or two examples of each promise were kept.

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
