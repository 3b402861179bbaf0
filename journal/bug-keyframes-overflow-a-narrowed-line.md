# Keyframes overflowed an office's line that had narrowed

**Found by.** The fault matrix: `zone-and-office.yaml` broke `base_last` on most seeds, as processes and in the simulator.

**Cause.** A rationed line of 60 Mbps narrows to 35, and its viewers take 25. So nothing is lost until the speaker changes, and the keyframes leave at the old pace.
Each such loss is light and brief, and cut the rate by only 6%. Pairs of packets had shown the new width all along, but only a widening was followed.

**Fix.** The rate follows a narrowing that pairs show, if the new width still holds the load. So it slows only bursts. [An earlier try](shared-lines.md#a-line-that-widens) had no such condition, and a false alarm took pictures away.

| Seeds that break `base_last` | Before | After |
|---|---|---|
| Simulated, 1 to 20 | 13 | 0 |
| As processes, 1 to 3 | 3 | 0 |

**Cost.** If a download makes a line seem narrower, keyframes take longer until pairs show its width again.

**Left.** A line that narrows to less than its load, or behind a policer, [is still found by its losses](bug-a-shared-line-is-found-late.md).

**Test.** `TestKeyframesOverflowNoLineThatHasNarrowed` failed before.
