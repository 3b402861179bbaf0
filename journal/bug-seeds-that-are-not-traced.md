# A few random scenarios broke a deadline, for causes that had not been traced

**Found by.** The simulator's sweep of seeds that had guided no fix. [The figures](../docs/figures.md#random-scenarios) have the counts.

Each is now traced and mended.

| Seed | What broke | Page |
|---|---|---|
| Plain 500477, 501776 | Frames were left out, or a picture played low, for 3 s with no notice. | [Short lacks add up](bug-short-lacks-add-up-with-no-notice.md) |
| Plain 501037 | A tile was back 3.8 s after a crash. | [A viewer skips its senders' refuge](bug-a-viewer-skips-its-senders-refuge.md) |
| Plain 502098 | A stage was back 3.08 s after a drain. | [A drained hub's neighbour waits](bug-a-drained-hubs-neighbour-waits.md) |
| Three of 2,000 with sound | Two links shared a trunk. | [A replaced gateway goes on sending](bug-a-replaced-gateway-goes-on-sending.md) |

The other 11 failures among those with sound all had a thin trunk.

These were also seen, and have no test.

| Where | What |
|---|---|
| The all-hands on 7 and 10 cores | One second of overflow as a trunk was squeezed, and one of a missing base layer on a last mile. |
| The outside check's `lines-bulk` and `lines-policer`, seed 2802 | Two tiles stood for 5 s beside a download, with a notice, and one second broke `base_last` behind a policer. |
