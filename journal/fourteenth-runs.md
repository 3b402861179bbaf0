# The all-hands after the steady path and the wide cipher

Each build ran under its own lab, in turn, on a 32-core AMD EPYC virtual machine. Old is 0e3df26c. "Withheld" is the core-seconds that the host kept back. No run was void.

## `harborline`, at full size

New is 11cbbbd2, built with `GOEXPERIMENT=simd`. Cells have seeds 2301, 2302 and 2303. No run broke a promise, and no figure counts, since phones lacked base layers that fit.

| | Old | New |
|---|---|---|
| Withheld | 100, 4, 1 | 16, 3, 1 |
| Relays' cores | 13.28, 12.83, 12.77 | 12.09, 12.02, 12.03 |
| The lab's cores | 13.26, 12.54, 12.41 | 12.01, 11.80, 11.64 |
| Switch excess p50, ms | 193, 154, 154 | 152, 132, 128 |
| Switch excess p99 | 946, 380, 406 | 495, 372, 380 |
| Switches missed | 3,532, 0, 0 | **160, 121, 16** |
| Stage delay excess p50 | 74, 57, 58 | 53, 50, 49 |
| Frozen seconds | 34.8, 14.5, 18.4 | 16.6, 15.2, 13.6 |
| Base layers that fit | 0.930, 0.959, 0.953 | 0.962, 0.967, 0.961 |
| `resume_stage_ms` p99 | Not measured | 644, 658, 580 |
| Its worst | | 1,135, 1,420, 1,085 |
| Largest relay, MB | 156, 154, 162 | **182, 186, 179** |

On a quiet host both relays and lab take 0.94 of the old CPU. The median switch gains 25 ms, and the p99 nothing beyond the noise.
Two things are worse, and neither is traced: a few switches are missed in every run, and the largest relay is 25 MB larger.

## `short-of-cpu`

A first comparison of the steady path, on a busy machine, had five times the old violations. On a quiet one that did not show. New is 0f9a185b, on seeds 2201 to 2203.

| | Old | New |
|---|---|---|
| Violations | 0, 4, 0 | 0, 0, 0 |
| Frozen seconds | 126, 142, 115 | 135, 122, 118 |
| Of those, while all had 80% | 31, 34, 27 | 44, 36, 29 |

## `harborline-show`, at half its audience

These came before the speed work. New is 60c36035 on seeds 2101 to 2103, where only the exit code was kept. Both builds held on the first two, and **both broke a promise on 2103**.
The next three, of b67d79f7, kept their reports:

| | Old | New |
|---|---|---|
| Seeds; withheld | 2103, 2104, 2105; 356, 26, 3 | The same; 150, 6, 4 |
| Violations | 2, 0, 0 | 0, 0, 0 |
| Switch excess p99, ms | 534, 304, 255 | 435, 281, 259 |
| Relays' cores | 11.2, 11.2, 10.8 | 11.5, 11.4, 11.2 |

The old build's two were of `base_last`: 0.6 s after a partition healed, two viewers had nothing for a second of a sender in their own region. Forty simulated runs did not show that.
The new build's breach in the first round may be the same, but that is a guess.

## The seeded test

Of 7,160 fresh seeds on 11cbbbd2, one failed. In seed 12005436 the path between two of three relays was lost for 7.5 s. Meanwhile the scene changed three times, a speaker was muted, and one of the two lost power.
The recording was `ready`, and named 4 s as `unheard` for good. The test found no sound there that was heard or allowed and is not played. [The warning was needless](bug-a-relay-that-returns-is-named-unheard.md).
