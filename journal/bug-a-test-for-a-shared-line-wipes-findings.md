# A test for a shared line wiped what each last mile had found

**Found by.** A trace of the simulator's `open/failover-beside-a-download.yaml`.

**How it showed.** Viewers at one address, each beside a download of their own, lost base packets beside higher layers, many in the same second.

**Cause.** Their signs began a [test for a shared line](shared-lines.md). Each estimator forgot its download or policer as the test began, and again as it failed. So all got their higher layers back at once.

**Fix.** A last mile keeps its own budget during a test, and gets its findings back if the test fails. Only a line that proves shared drops them.

| Simulated runs that break `base_last`, and their breaches | Before | After |
|---|---|---|
| `failover-beside-a-download`, seeds 1 to 60 | 37, 170 | 24, 86 |
| `download-at-a-join`, the same | 2, 22 | 1, 1 |
| `shared-line-overflows-first`, the same | 40, 59 | 36, 53 |
| `shared-line-beside-a-download` | 38 of seeds 1 to 72 | 4 of seeds 25 to 60 |

**Test.** `TestALastMileKeepsItsFindingsUntilItsLineProvesShared`.

**Cost.** A lowered viewer stays so during a test, for about 1.5 s. In the first row `resume_3s` broke in 5 runs, against 2; an earlier build had 7 in 100.
In the last row it broke in 15 of 36 runs, against 27 of 72, and with more breaches in each.

This may be why real runs [seemed to forget a policer](bug-a-jittery-policer-drops-base-packets.md). That was not checked on real processes.

**On real relays.** A tester of the fix counted runs that broke `base_last`, before and after: 6 and 2 of 9 as an office joins, 4 and 0 of 6 beside a download, and 3 and 1 of 5 at a failover beside one. A rate-limited office that fills within 2 s was worse: 352 breaches became 409, on 34 seeds.

## A regression of that fix

A viewer whose estimate its neighbours had crushed went without base layers for the whole test, while they got higher ones. Such a viewer now gets all its base layers during a test, and no other.

| Simulated breaches of `base_last`, 24 seeds | Six such offices | `failover-beside-a-download` |
|---|---|---|
| No budget of its own | 317 | 69 |
| Its own budget | 431 | 31 |
| That, unless it has shed a base layer | 306 | 31 |

On real processes, side by side on 12 seeds, e234fa3c had 170 breaches and the fix 141.

**Test.** `TestALastMileThatHasShedABaseLayerGetsJustThoseDuringATest`.

**Cost.** A line of its own that is too thin for its base layers overflows during a test.
