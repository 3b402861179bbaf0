# A relay stayed lowered on a machine that was only just large enough

No promise broke, since the viewers had true notices. Fewer are lowered now, but still some.

**Found by.** Runs of `harborline.yaml` at full size, on a machine that was about 80% used. They missed 12,000 to 90,000 switches, where cb3363e had missed none.

**How it showed.** 300 to 2,000 of 12,000 viewers were lowered at nearly every switch, all through the run.

**A likely cause.** A crowded relay took layers back only while it waited for a core for under 20% of the time. It becomes crowded at 30%. So on a steadily busy machine one cut, as at a crash, stood for good.
In the governor's model, a relay that waits for 35% of the time and is at most 18 ms late still sent only base layers after 20 s. We had no trace of the full-size runs.

**Fix.** A relay that has not been halfway to a cut for 4 s also takes layers back while it waits for up to 60% of the time. `TestAContendedRelayThatKeepsUpTakesItsLayersBack` shows it.

**Cost.** A relay near its limit tries higher layers again, and may be late and cut again. It also opens to new attendees sooner.

**Result.** One full-size run on 32 cores missed 9,084 switches, with an asked-layer share of 0.975 and no violation. Earlier runs there had 27,000 to 29,000, and 0.952 to 0.960. Its own control was void.
With the relays on 7 cores and on 11, no promise broke with it or without. Twelve real relays on one core broke no promise either, and gained nothing:

| Audience | Asked-layer share without it | With it |
|---|---|---|
| 580 | 0.82 | 0.78 |
| 406 | 0.97, with 55 joins refused | 0.92 |
| 319 | 0.952 | 0.948 |

Each is one run. At 406, cb3363e had 0.85 and 1,650 violations, so the lowering is needed there.

## The memory

The largest relay of the full-size runs had 200 MB against 113. A crowded relay lets its heap grow by 160% between collections, and not by 40%, and 113 × 2.6 / 1.4 is 210. That is [meant](../docs/cpu.md), and was left.
