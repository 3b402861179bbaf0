# A policer that begins with saved tokens costs base packets beside higher layers

**Found by.** The review of the release at cb3363e.

This is open. `TestOpenBugs` shows it with `policer-begins-unseen.yaml`. It is nearly all that still fails of the simulator's `-thin -harsh` seeds: 16 of 400.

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

None was kept. None ends the breach, the full form holds base layers back behind every fault's replays, and it needs timers of a few milliseconds, which it has not had on a full relay.
It is the way to go on.

## The damage

Base packets are dropped from the first loss until the relay hears of it. That took a second round trip in a quarter of the runs at 300 ms, because a random loss from before
the tokens ran out made the policer look faster. The later half of the losses now counts if it surely passed less.
It now takes a round trip and 0.1 s in the median, and at most 0.2 s more than a round trip in 119 of 120 runs (`TestAPolicerThatBeginsUnseenDropsBasePacketsForAboutARoundTrip`).
