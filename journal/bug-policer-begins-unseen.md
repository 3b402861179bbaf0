# A policer that begins with saved tokens costs base packets beside higher layers

**What still happens.** A rate limit that begins suddenly loses base packets for a round trip.

**Found by.** The review of the release at cb3363e.

It is mended where a trunk's policer has room for the base layers, and open elsewhere. `TestOpenBugs` shows that with `policer-below-the-base-layers.yaml`.

## Why it cannot be fixed whole

Until its bucket is empty, a policed link does to every packet what a wide one does. A relay must therefore treat both alike, and it sends higher layers on a wide one.
If the rate is below that of the base layers, they overflow in any order of sending, in a second that has had higher layers already.
To know in time, a relay would have to empty a bucket of any depth in every second, on every trunk.

## What was tried

Where the rate has room for the base layers, they pass if each finds tokens. So we left the trunk silent before each base packet, for as long as a policer at 1.8 times the base layers' rate,
or 700 kbps, takes to earn it. Higher layers left only right behind a base packet.

| Silence | Breaches in those 400 seeds | Cost |
|---|---|---|
| None | 16 | |
| On every trunk | 4 | The all-hands' switch excess p99 went from 100 to 238 ms, and its frozen seconds from 2.1 to 2.7 |
| The same, for 1.4 times or 400 kbps | 2 | Also 0.04 of the asked-layer share in those seeds |
| Only on trunks with no known limit, for 90 ms at most, and never before a speaker's keyframe | 11 | Not measured on the all-hands |

## The fix

The silence is kept on every trunk that has sent a higher layer within a second (`link/guard_interval.go`). No packet waits over 90 ms for it, so replays are not held back.

| Runs that break a promise, in the simulator | Before | After |
|---|---|---|
| The regression `policer-begins-unseen` | 28 of 30 | 0 of 30, and 0 of 60 new seeds |
| `-thin -harsh`, seeds 1 to 300, which guided the work | 19 | 5 |
| The same, seeds 700,001 to 700,300 | 8 | 5 |

For 1.5 times or 500 kbps it did no better. Letting a speaker's keyframe go first, with a wait of 50 ms at most, cost a little less and failed 7 times.

**Cost.** These are three seeds of the all-hands in the simulator, at 1% of its audience and with a wait of 100 ms at most. Each silence also wakes the relay once more, which was not measured.

| | Before | After |
|---|---|---|
| Switch excess, median | 62 to 66 ms | 68 to 73 ms |
| The same, p99 | 108, 115 and 870 ms | 207, 149 and 391 ms |
| Tiles' delay excess, p99 | 85 to 100 ms | 121 to 142 ms |
| Frozen seconds | 2.0 to 2.9 | 3.0 to 3.3 |

**Still open.** A policer below 1.8 times the base layers' rate or 700 kbps, several large keyframes at once, and last miles, which keep such a silence only while a load is new.
On real processes the outside check's `lines-policer` broke `base_last` once on seed 3101, 30 s into a connection and a second after a pause. The relay sent over twice the policer's rate, so it had forgotten the policer. That was not traced.

A silence for 1.2 times the base layers or 300 kbps left `policer-below-the-base-layers.yaml` failing on 30 of 30 seeds. It mended harsh seed 8800168 but not 8800312, whose policer's tokens last 1.6 s, and was not kept.

## The damage

Base packets are dropped from the first loss until the relay hears of it. That took a second round trip in a quarter of the runs at 300 ms, because a random loss from before
the tokens ran out made the policer look faster. The later half of the losses now counts if it surely passed less.
It now takes a round trip and 0.1 s in the median, and at most 0.2 s more than a round trip in 119 of 120 runs (`TestAPolicerThatBeginsUnseenDropsBasePacketsForAboutARoundTrip`).
