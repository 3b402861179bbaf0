# A relay stays lowered on a machine that is only just large enough

No promise breaks, since the viewers have true notices. One change was tried, and not kept.

**Found by.** Runs of `harborline.yaml` at full size, on a machine that was about 80% used. They missed 12,000 to 90,000 switches, where cb3363e had missed none.

**How it shows.** 300 to 2,000 of 12,000 viewers are lowered at nearly every switch, all through the run.

**A likely cause.** A crowded relay takes layers back only while it waits for a core for under 20% of the time. It becomes crowded at 30%. So on a steadily busy machine one cut, as at a crash, stands for good.
In the governor's model, a relay that waits for 35% of the time and is at most 18 ms late still sends only base layers after 20 s. We had no trace of the full-size runs.

**Tried.** A relay that had not been halfway to a cut for 4 s also took layers back while it waited for up to 60% of the time. That mended the model.
Twelve real relays on one core broke no promise with it, and gained nothing. It has not been judged at full size.

| Audience | Asked-layer share without it | With it |
|---|---|---|
| 580 | 0.82 | 0.78 |
| 406 | 0.97, with 55 joins refused | 0.92 |
| 319 | 0.952 | 0.948 |

Each is one run. At 406, cb3363e had 0.85 and 1,650 violations, so the lowering is needed there.

## The memory

The largest relay of the full-size runs had 200 MB against 113. A crowded relay lets its heap grow by 160% between collections, and not by 40%, and 113 × 2.6 / 1.4 is 210. That is [meant](../docs/cpu.md#how-it-knows), and was left.
