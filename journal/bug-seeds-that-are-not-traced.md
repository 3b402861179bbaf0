# A few random scenarios still break a deadline, for causes that are not traced

**Found by.** The simulator's sweep of seeds that had guided no fix. [The figures](../docs/figures.md#random-scenarios) have the counts.

This is open, and no fix was tried. Many failures in that sweep look like one of the other known issues. These four do not, and `TestOpenBugs` runs them.

| Plain seed | What breaks |
|---|---|
| 500477 | Frames are left out for 3 s with no notice. |
| 501776 | A tile plays at low instead of medium for 3 s with no notice. |
| 501037 | A tile is back 3.8 s after a crash. |
| 502098 | A stage is back 3.08 s after a drain. |

These were also seen, and have no test.

| Where | What |
|---|---|
| Three of 2,000 seeds with sound | Two links shared a trunk (`one_link`). No packet crossed twice. |
| The all-hands on 7 and 10 cores | One second of overflow as a trunk was squeezed, and one of a missing base layer on a last mile. |
| The outside check's `lines-bulk` and `lines-policer`, seed 2802 | Two tiles stood for 5 s beside a download, with a notice, and one second broke `base_last` behind a policer. |
