# A wide line with jitter and random loss passed for a download

**Found by.** A tester of the fix for [higher layers beside a download](bug-higher-layers-beside-a-download.md), on real processes. Viewers with nine times the rate that they asked for kept the speaker on the low layer.

| Cause | Fix |
|---|---|
| Two losses within 500 ms, next to packets that had waited, were a spill. Jitter supplies the wait, and a line that loses 1% of 300 packets a second supplies the losses. The allowance for usual loss took no account of the packet rate. | Where jitter could explain the wait, the losses must be three times what the usual loss gives at that rate (`lostByChance`). |
| The usual loss starts at zero and leaves out reports that were held up, so 1% read as about 0.4%. | In that check, a line that has shown no limit is allowed 1%. |
| A climb had to exceed its height by the mean jitter, but jitter reaches twice its mean. | It must exceed it by twice the mean. |

Switches missed of about 680, on real processes with 40 viewers a row, on seeds 2 and 3. Before and after ran side by side.

| Last mile | Before | After | cb3363e, seed 2 |
|---|---|---|---|
| 20 Mbps, jitter 50 ms, loss 1% | 467, 456 | 39, 30 | 6 |
| 20 Mbps, jitter 30 ms, loss 1% in bursts of 3 | 65, 41 | 0, 1 | 0 |
| 8 Mbps, jitter 20 ms, loss 2%, queue 40 ms | 17, 33 | 40, 7 | 0 |
| 20 Mbps, jitter 30 ms, no loss | 0, 0 | 0, 0 | 0 |

The first row's asked-layer share went from 0.895 to 0.986, where cb3363e has 0.993. In the simulator it went from 0.917 to 0.990.
With a sweep of the simulator running on the same cores, the rows missed up to 105, 7, 64 and 12 after the fix.

**Test.** `TestJitterWithRandomLossIsNoDownload`. Three of its four lines were lowered for 14 to 24% of the time, and now for under 2%.

**Cost.** A download on a jittery line is recognised later. These are the runs in which base packets overflowed beside higher layers.

| Beside a download | Before | After |
|---|---|---|
| `download-fills-a-shallow-queue`, 72 seeds | 12 | 16 |
| `TestDrawnLines`, 300 lines | 5 | 7 |
| 240 of the estimator's lines, of 2.5 to 40 Mbps with queues of 30 to 80 ms, after the download's first second: no jitter | 7 | 8 |
| The same, jitter 4 to 8 ms | 8 | 9 |
| The same, jitter 12 to 25 ms | 9 | 16 |

With no rule for spills at all, the last three are 8, 17 and 17. So at that much jitter the rule no longer prevents overflows, though it still halves the time for which higher layers are sent.
The other kinds of drawn line did not move.

**Not kept.** Asking for a wait of three times the mean jitter left more lines lowered, at a like cost.
Excusing losses until a new line's jitter is measured failed that regression on 27 of 72 seeds, since a download at a join looks the same.
Allowing 1% also on lines that have shown a limit raised the last row to 21. A longer wait in `tailSpills` showed no gain.

## The rest

A line's jitter has only a few samples in its first two seconds, and read 3 ms. And a probe that overflowed the line by itself could pass for one that shared it.
[Packets that left together](bug-higher-layers-beside-a-download.md#slow-start-passed-for-jitter) now show the jitter from the first burst on, and a probe is judged by whole reports.

With 50 ms of jitter and 1% loss, 8 of 300 lines were taken for a download, and now none (`TestHeavyJitterNeverPassesForADownload`). Those seeds guided the work, so a rarer mistake is not ruled out.
The table's rows were not run again on real processes.
