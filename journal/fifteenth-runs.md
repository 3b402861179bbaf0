# The all-hands after the burst was put first

`harborline` at full size, with its faults. Each build ran under its own lab, in turn with 0e3df26c, as root on a 32-core AMD EPYC virtual machine. "Withheld" is the core-seconds that the host kept back.

A is a35879c8, with [the burst](a-burst-goes-first.md) and the first changes for thin lines. B is 3d954d1e, which adds a spare connection abroad, and more for thin lines and for small meetings. Each cell has three seeds.

| | Old, 3601 to 3603 | A | Old, 3701 to 3703 | B |
|---|---|---|---|---|
| Withheld | 27, 1, 1 | 1, 1, 1 | 274, 46, 1 | 141, 5, 1 |
| Valid | All | All | Only the last | All |
| Violations | 0, 0, 0 | 0, 0, 0 | 95, 0, 0 | 0, 0, 0 |
| Figures count | None | All | None | All |
| Switch excess p50, ms | 159, 147, 153 | 93, 93, 95 | 224, 171, 143 | 107, 100, 98 |
| Switch excess p99 | 431, 384, 378 | 327, 271, 299 | Missed twice, 401 | 282, 272, 268 |
| The same with faults, at any layer | 392, 369, 349 | 295, 318, 337 | 640, 750, 383 | **524, 550**, 279 |
| Switches missed | 26, 82, 14 | 72, 43, 103 | Thousands twice, 11 | 24, 74, 61 |
| Asked-layer share | 0.984, 0.990, 0.989 | 0.994 | 0.989 in the last | 0.991, 0.994, 0.994 |
| Base layers that fit | 0.949 to 0.959 | 0.991 to 0.993 | 0.958 in the last | 0.991 to 0.993 |
| Frozen seconds | 18, 16, 16 | 8, 10, 9 | 73, 32, 14 | 13, 11, 9 |
| Acknowledgement p50 | 160 to 179 | **330 to 337** | 157 to 197 | **336 to 357** |
| Acknowledgement p99 | 376, 357, 335 | **462, 459, 453** | 502, 413, 377 | **510, 465, 489** |
| `resume_stage_ms` p99 | Not measured | 548, 1,180, 632 | Not measured | **842, 928, 1,284** |
| Relays' cores | 12.8, 12.5, 12.6 | 12.1 | 12.4 in the last | 12.1 |
| The lab's cores | 12.6, 12.0, 12.3 | 11.2, 11.1, 11.0 | 12.0 in the last | 11.9, 11.3, 11.1 |
| Largest relay, MB | 171, 175, 168 | 161, 167, 149 | 187, 171, 155 | 166, 168, 167 |

The switch takes 0.7 of the old time, the relays 0.96 of the CPU and the lab 0.92. For the first time since that release the figures count, because phones get their base layers.

**What is worse.** Acknowledgements pay for the switch, as was chosen. A stage's resume had a p99 of 580 to 658 ms [before](fourteenth-runs.md), on other seeds. That, and B's two slow runs with faults, are not traced.
The misses of calm switches come in the 20 s after a fault.
In a later run all 50 had their picture and were told `source_stalled` too, and 46 were on a relay that had restarted and was filling. For 2.3 s after a move, a tile that went on stage passed for one that had come lowered.
That no longer holds for a client that has had the layer here. A test shows the notice and its end, and the all-hands was not run again.

## The seeded test

About 15,400 fresh seeds ran, on four builds, and eleven failed.

| Seeds | Cause |
|---|---|
| 13009699 | [A break was dated after a pause](bug-a-relay-that-returns-is-named-unheard.md#after-a-recorders-pause). Fixed. |
| 13014923 | [A pause passed for a stuck disk](bug-a-pause-passes-for-a-stuck-disk.md). Fixed. |
| 13027707 | [A heal showed an ended meeting's post](the-gate.md). Fixed. |
| 13015773 | [A needless warning](bug-a-lost-first-packet-is-named-unheard.md). Fixed. |
| 13038818 | [A heal showed a dead relay for a moment](bug-a-relay-that-returns-is-named-unheard.md#a-dead-relay-that-a-heal-shows). Fixed. |
| 13017626 | The test lacked evidence that there was. |
| 13013312, 13016967, 13017861, 13019413 | The new rule for cuts counted windows with no sound. |
| 13015124 | The same rule, but it did not show again. |
