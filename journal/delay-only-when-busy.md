# Delay only when busy

**The problem.** A shard paired the stage's frames from 32 clients on, and a relay lengthened its tick from 112, however much CPU they had. That cost a browser 30 to 70 ms for nothing.
A relay that was really short still padded only a tenth, and made 28 sends a second to each viewer for 15 flushes.

## The rule

A relay is **busy** once its busiest loop is awake, at work or waiting for a core, for a quarter of the time. It has room again under a tenth. Reaching a quota also makes it busy.

| | With room | Busy |
|---|---|---|
| The stage's frames that call for a flush | Each | Every second |
| Padding on a wide link | Up to a tenth; a send is worth 600 bytes | Up to a seventh; a send is worth 8,000 |
| Tick | 4 ms | 12 ms |
| Transport-wide feedback | Always | A fifth of the time |

Saving sends nearly halves the work, so the two limits are further apart than that. Waits count up to twice the work, since a nearly idle relay on a full machine has nothing to save.
The simulator runs the same rule on its model of CPU.

## What tells the cases apart

`harborline`, cut to 19 s with no faults, on a 32-core EPYC (Zen 3). Shares of time are the 5th, 50th and 95th percentile over shards and spans of 4 s.

| Audience | A loop works | The busiest is awake | Busy | Sends to a viewer each second | Stage delay p50 | Overhead |
|---|---|---|---|---|---|---|
| 0.25 | 0.08, 0.13, 0.22 | 0.11, 0.17, 0.24 | 9% | 58 | 14 ms | 1.151 |
| 1 | 0.13, 0.27, 0.40 | 0.22, 0.35, 0.47 | 100% | 19 | 55 ms | 1.227 |

Work alone would not do: the small relays of the full machine work no more than the middling ones of the roomy one. The process's CPU for each loop would not either, since it halves when a second shard starts.

## Each change

Single runs of seed 22 at full size, with a tick of 20 ms but for the first. Equal builds differ by about 3%.

| Variant | Relays' cores | Sends | Overhead | Kept |
|---|---|---|---|---|
| As chosen | 11.29 | 19 | 1.227 | Yes |
| A tick of 20 ms | 11.19 | 19 | 1.231 | No: half of the relays were contended, and had 24 ms already |
| And the old padding | 11.72 | 28 | 1.177 | No. So the padding gains 4.5%. |
| And a send queue of 16 kB, not 64 | 11.43 | 19 | 1.229 | No, though 2% is within the noise |
| And one shard a relay | 11.22 | 19 | 1.231 | No gain |

A sender report now ends the last GSO batch of a busy relay's flush, and takes no send of its own. That was not measured apart.

## What the new draws found

An office's link could rise from withheld tiles straight to higher layers. Those started from the cache, while other viewers' tiles waited for keyframes.
That broke `base_last` in 3 of 40 seeds of a dead office relay, before this change and after. A raise now stops at the base layers first, and none of the 40 breaks it.

The regression `a-download-at-a-join-67` judges the first seed that has a check. [Its open bug](bug-higher-layers-beside-a-download.md) breaks 5 of the 17 such seeds among 150.
With single batches unplanned on roomy relays too it broke 4 of 17, but that first one among them. Roomy relays now plan as before, which restores the draws and fixes nothing.

## Wrong guesses

- That one send a flush would pay at once. With `crypto/cipher`, and no reading ahead, it and [the steady path](the-steady-path.md) together gained 2%: padding is hashed, cleared and copied too.
