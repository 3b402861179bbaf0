# A burst goes first

**Problem.** With the whole all-hands on 32 cores, a new speaker took 130 to 150 ms at p50 and 360 to 500 at p99. The aim is 150 at p99.
Earlier changes to the order of a relay's work [had shown nothing](brief-flushes.md#method), each by itself.

## Method

Whole runs differ by more than a change gains, and a draw for each relay hides what relays do to each other. So in a throwaway build **all relays changed variant together before each switch**, by a shared word of memory.
One run of `harborline` without faults, of 130 to 164 s on a 32-core EPYC, gives each of eight variants up to ten switches. Those in which the host withheld over 1.5 core-seconds are left out, and no relay might cut layers.
One bad switch sets a p99, so p90 is the steadier figure. Compare only within a run. Relays also counted their work by the time since they heard of the switch.

## Where the time went

| ms since a relay heard | 0 | 40 | 80 | 120 | 160 | 200 | 240 | 800 |
|---|---|---|---|---|---|---|---|---|
| Its CPU in 40 ms. The machine has about 14 for each. | 18 | 16 | 14 | 14 | 13 | 13 | 12 | 10 |
| Views taken, % of viewers | 52 | 26 | 11 | 6 | 2 | 1 | 1 | 0 |
| Keyframes sent | 14 | 40 | 18 | 9 | 9 | 4 | 2 | 0 |
| Flushes | 80 | 80 | 68 | 68 | 73 | 76 | 66 | 81 |
| WebSocket writes | 93 | 7 | 12 | 21 | 21 | 20 | 12 | 3 |

Of 228 flushes in the first 120 ms, only 72 carried the keyframe. A view caused one even when its keyframe had not come.
Relays near the speaker then saved and acknowledged while far ones had yet to send it. Half of the relays were contended, so they slept through wake-ups for up to 24 ms at each hop.

**The floor.** A notice, a view and a keyframe cost about 105 µs. On 17 cores that is 74 ms for all, of which the first 28 pass while the keyframe is made.
With free CPU the p99 is 93 to 100 ms, so a machine that did nothing else would give about 140.

## Each change

Excess in ms. "Frozen" is seconds of frozen pictures at the median switch.

| Run | Variant | p50 | p90 | p99 | Notice | Frozen |
|---|---|---|---|---|---|---|
| 1 | Before | 131 | 262 | 417 | 65 | 2,182 |
| 1 | **Priority by clients** | 132 | 223 | 336 | 55 | 2,071 |
| 1 | A: **routine flushes give way; a contended relay hears wake-ups;** a relay saves after its own keyframes | 107 | 191 | 410 | 38 | 2,327 |
| 1 | B: A, and priority by clients | 106 | 189 | 357 | 37 | 2,231 |
| 1 | B, and seven steps more until the keyframe has left | 100 | 175 | 463 | 50 | 2,580 |
| 1 | B, and the kernel's slices at 0.7 ms | 107 | 228 | 518 | 44 | 3,213 |
| 1 | B, and **saves wait 300 ms** | 92 | 157 | 238 | 37 | 1,317 |
| 2 | C: that, and seven steps more | 89 | 147 | 219 | 46 | 1,478 |
| 2 | **C with four steps, as kept** | 84 | 137 | 205 | 40 | 1,160 |
| 2 | That without priority by clients | 95 | 162 | 244 | 43 | 1,879 |
| 2 | No priority at all, as without the privilege | 102 | 194 | 290 | 33 | 2,547 |
| 2 | C, but no flush gives way | 93 | 170 | 256 | 56 | 1,679 |
| 2 | C with a tick of 24 ms, not 12 | 98 | 158 | 251 | 56 | 1,550 |
| 2 | C, and saves wait 170 ms | 84 | 143 | 288 | 45 | 1,683 |

In a third run, on a host that withheld more, these gained nothing over C, which had a p90 of 148: a second thread for Go's scheduler (174, and 0.5 cores more), a thread for each shard too (180), and the keyframe with no tiles (280).

**The price is the acknowledgement.** Where a relay has lately waited for a core a fifth of the time, none comes for 300 ms after a switch. Its p99 was 400 ms already, and is now about 460. People wait for the picture and not for that.
A join ends the wait, so a failover is no slower. A floor that flaps starts one such wait a second.

**Priority is relative and small.** A relay takes at most ten steps, only while it queues, and never if it was started with a positive niceness. It can only matter among processes of one control group.
Lowering the small relays would need no privilege, but could not be undone, and would lose to every other program.

**No head count.** A switch used to hurry a shard from 32 clients on. It now does so when the shard is [busy](delay-only-when-busy.md) and the meeting has a quarter of its clients.

**Cuts after the joins.** A contended relay that had cut layers in a rush kept that for about 8 s, or cut at the first switch for lateness left over from it. It is now judged anew when the rush ends, at most every 30 s.
Only a model shows that gain. On a host that withheld 86 core-seconds, three relays still kept cuts from the joins for about 14 s, and 5,916 switches were missed.

## Result

In turn with the commit before, on a quiet host. Each figure is one run. Flushes then gave way for 130 ms, not 102.

| | Before | After |
|---|---|---|
| `harborline`, 30 s with no faults: switch p50 / p99, ms | 143 / 415, just void | 88 / 221 |
| Asked-layer share; frozen share p99 | 0.982; 0.062 | 0.994; 0.020 |
| Acknowledgement p99, ms; relays' cores | 359; 12.2 | 444; 12.1 |
| `big-relay`, 20 s: switch p99; acknowledgement p99 | 90; 145 | 102; 87 |
| `crowded-machine`, two seeds: frozen seconds; violations | 40, 13; 6, 0 | 13, 48; 0, 9 |
| `short-of-cpu`, 60 s: frozen seconds; the stage's share | 111; 0.974 | 120; 0.961 |

A fourth run of variants, on a slower host, had a p90 of 219 as built, and 177 to 212 for all of these, so none shows a gain: saves at a random time up to 630 ms; more priority for any late shard; brief flushes only in the first 150 ms; slices of 1 ms; a hurried tick of 8 ms.
Giving way for 95 ms in place of 130 froze least, 1,278 against 1,716 to 2,322, so it is now 102.

A fifth had 182 as built, 171 with three steps more for gateways, and 170 with collections kept out of the burst. Those are within the noise, and were not kept.
It also tried to serve slow lines first, but its round trip from feedback took 96% of the viewers for slow, so that is untested.

**Saves first waited from 8% of queueing on,** as in the runs above. Half the audience then had a switch p99 of 126 ms, and acknowledgements of 343. On hosts that were 40% busy those took 358.
With a fifth, one run of half the audience had 148 and 303, on a host that withheld 25 core-seconds: so acknowledgements still pay on a machine with room. One member of a cell that waits can hold up the others' too.
The one full-size run with a fifth is the one that cut layers. **No whole run with faults is valid:** the host withheld about 750 core-seconds of both, and both broke promises.

## A second look at the tail

Four more runs of the same method, with every mix of the variants, gave 61, 42, 82 and 59 switches. The hosts withheld 81, 395, 263 and 29 core-seconds, and only the last two runs were valid.
Each cell is the change in percent of the geometric mean over switches, by run. One standard error is about 5 for p50, 6 for p90, 7 to 12 for p99, and 1 for CPU. **None was kept.**

| Variant | Runs | p50 | p90 | p99 | Relays' CPU |
|---|---|---|---|---|---|
| A tick of 24 ms from 300 ms after a burst | 1, 4 | −4, +9 | +2, +7 | +6, +5 | **−4.3, −3.4** |
| A flush for every third frame | 1, 2, 3 | 0, −3, +6 | +2, −4, +3 | −5, 0, +7 | **−3.6, −4.5, −2.6** |
| Notices and keyframes first for clients that lose packets, as homes do | 1 | +10 | +4 | −4 | 0 |
| Saves begin once a relay has finished and wakes on time | 1 | +2 | +5 | +10 | +1 |
| E: two steps more for each 30 ms that a relay stays pressed, up to 20 in all | 2, 3 | −4, −7 | **−12, −7** | −24, −5 | 0, 0 |
| F: four steps fewer for one that has finished, until 200 ms | 2, 3 | −7, −6 | −3, −8 | −3, −10 | +1, 0 |
| E and F within the ten steps that the systemd unit allows | 4 | −1 | +1 | 0 | 0 |
| Up to six steps more in the first 75 ms | 3 | −4 | −3 | −7 | −2 |
| Pressed for up to 500 ms, and no saves meanwhile | 2, 3 | −2, +3 | −4, +7 | −14, +1 | +2, +1 |
| Every relay collects in a lull, at 0.6 of the way to its goal | 2 | −4 | −3 | +13 | −2 |
| The same at 0.4 | 3 | +2 | −7 | −9 | **+3.9** |

The switch comes before CPU. The longer tick may cost it, and froze 26% more in run 4, with an error of 16. Rarer flushes delay every frame.
Early saves took the acknowledgement's p50 from 366 to 331 ms, but its p99 from 449 to 480. Run 4 broke one promise, and neither which nor why was recorded.

The longer tick with the bounded E and F (`abd5a780`) may help `crowded-machine`. Four seeds froze for 6, 11, 12 and 47 s against 46 to 79, but the host withheld less from them, 8 core-seconds against 31.

A relay of 250 is pressed for 80 to 95 ms at the median, and gets about 45 ms of CPU in that time. Go starts a collection within 600 ms of one burst in six, and those bursts have 1.6 times as many slow switches or more.
Seven tenths of the garbage is packets, and not views.

## What is left

The slowest 1% now wait 123 ms for the notice and 72 to be served, and half of them are homes. The notice waits for a core at each hop. Frozen pictures are due about equally to frames that reach a relay late, to late flushes, and to both.

## Wrong guesses

- That more priority in the burst is better. It starves the gateways that have yet to hear of the speaker, and the relays that have just finished.
- That the disk's system call held up the only thread. More threads did not make early saves harmless.
- That saves are too cheap to matter. With their acknowledgements they are about 4% of a relay, but all within the burst.
