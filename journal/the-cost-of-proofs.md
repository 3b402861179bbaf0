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

Each bug's page has its own cost.
