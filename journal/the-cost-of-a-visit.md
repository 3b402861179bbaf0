# The cost of a visit

**Problem.** An attendee cost about 1,280 µs a second, and a bare sender about 485. The aim was 0.6 of a210a47d's CPU. **It was missed: 0.86.**

## Result

`harborline-sound.yaml` at `--audience 0.5`, cut to 24 s with no faults, on a quiet 32-core EPYC. Seeds 41 to 43, in turn. `ced4c58f` also has the other work on signalling and ticks up to then.

| | a210a47d | `ced4c58f` |
|---|---|---|
| Relays' cores | 10.3, 9.7, 9.6 | 8.4, 8.3, 8.3 |
| Switch excess p99, ms | 415, 192, 187 | 174, 178, 162 |
| Asked-layer share | 0.986 to 0.994 | 0.997 to 0.998 |
| Frozen share p99 | 0.053, 0.020, 0.020 | 0.011, 0.011, 0.009 |
| Stage delay p50; p99, ms | 43 to 51; 188 to 287 | 38; 167 to 193 |
| Client overhead | 1.175 | 1.208 |

No promise broke. By the lab's rule neither build's figures count, since thin lines had their base layers for 0.97 of the time.
In `bench/peers`, attendees a core went from 629 to 696, to 729 to 778. That is 1.13 times, where 10 times LiveKit needs 1.7. The stage's p99 there rose from 14 to 49 ms.

## The roofline

A profile of a gateway with 140 such attendees, after these changes:

| Kernel's sends | Sealing | Copying | Visits' logic, sound and reviews | Frames' arrival | Links | Feedback and reads | Wakes and runtime | Signalling and saves |
|---|---|---|---|---|---|---|---|---|
| 25% | 14% | 2% | 17% | 5% | 12% | 8% | 11% | 6% |

So visits with no logic at all would give 0.71. The aim needs that, and half of the links, reads and wakes too. No line of the logic is over 0.6%, but for the prefetch itself.
A send costs as much as about 3,000 bytes. A sixth of the kernel's part is clearing the pages that it then fills.

## Each change

Two builds ran as two regions of one run, on one core of a busy host, with shedding off, and then changed places. Equal builds differ by up to 2% in one run.

| Change | CPU | Kept |
|---|---|---|
| Every second frame of the stage calls for one sweep, in place of each viewer's timer. It holds from 32 clients, not 112. | +0.6% at 140 attendees, but the stage waits less | Yes |
| Runs by dynamic programming over the sizes, with sound in them: 50 sends a second became 41, for 3% more bytes | −2.0% | Yes |
| Histories in pages; no walk through a rest's numbers, or through all microphones; frames fetched ahead | −1.9% | Yes |
| `PREFETCHT1` in place of `PREFETCHT0`. `BenchmarkFanOut` fell by a quarter. | −3.2% | Yes |
| The header in three stores | Within the noise of that benchmark | Yes |
| The last speaker is thinned until its tile's keyframe, and paced lines are visited less often (`1190c18c`) | −2.9% | Only the first. With the second, thin lines froze 12% longer in the simulator. |
| A review by timer only looks for silence | −0.1% | No. With a switch every 2 s, most reviews have an event. |
| A profile-guided build | −1.3% | No. It takes 3 core-minutes more to build. |
| Three frames a visit | −3.4% | No: it leaves less time before a freeze. |
| A tick of 24 ms, not 12 | −4.7% | No: thin lines would wait for it. |
| A send is worth 3,000 bytes of padding, or 900, and not 1,800 | −1.6%; +2.6% | No. Overhead was 1.24 and 1.20, against 1.215. |
| Flush at 100 kB, not 16 | +0.6% | No |

One shared plan of each frame, sealed with no copy, [was built later](the-whole-cost-of-a-relay.md), and gained about 1%.

**Memory.** A survey grew each history's ring to 40 or 80 kB for good, and each review then read all of it. Pages take 17 kB. A relay with 400 attendees peaks at 99 MB.
In about one start of twenty, the block that asks for huge pages was cleared, and so became resident.

**Three keyframes' worth at a switch** are the stage's keyframe (37 kB), keyframes of the viewer's tiles (about 50 kB, since each goes to all who watch that tile), and the last speaker's high layer
(4 kB with room, 25 kB on a late relay). The lab's cameras make up for keyframes with smaller frames, so only the last adds to the mean.

## Bursts and overload

A crowded relay cut after 500 ms of lateness, which one change of speaker reaches, and tiles waited up to 238 ms behind stages.
The first try (`541d8ea3`, `c0536d7f`) cut after 1.6 s, always took tiles along after 68 ms, and never padded a visit into one send. **That was worse where CPU is truly short.**
Now a relay cuts after 800 ms and forgives twice as fast as before. Once it gives layers up, stages and single sends come first again.

Shortened scenarios on the quiet machine, seeds 41 to 43, in turn. All runs were valid. The first try's runs were longer, and its a210a47d is in brackets.

| | The first try | a210a47d | Now (`2ed16541`) |
|---|---|---|---|
| Crowded machine, 2 cores: joins refused | 0 to 346 (10 to 663) | 438 to 504 | 0 |
| Stage share | 0.88 to 0.94 (0.95 to 0.98) | 0.95 to 0.97 | 0.90 to 0.93 |
| Runs that broke a promise | 2 (0) | 0 | 0 |
| `short-of-cpu.yaml`: relays' cores | 1.5 to 1.8 (1.8) | 1.8 to 2.0 | 1.5 to 1.6 |
| Frozen seconds | 97 to 113 (70 to 84) | 13 to 17 | 24 to 33 |
| Runs that broke a promise, at the crash | 1 (2) | 0 | 2 |

**So neither is as good as before.** The crowded machine now lets everybody in, and all have a worse stage.
The other's quotas are shares of what a relay has used, so they are now about a fifth smaller, while a resume costs no less. That may be the whole cause, but equal quotas were not compared.

## Wrong guesses

- That the cost was the logic's instructions. Most was memory that had been prefetched and was still missing: it seems that the first cache drops requests when a visit makes 130.
- That a profile of one side is free. At 2,500 samples a second it added 15% to that side.
- That what suits a passing burst also suits lasting overload. The three parts of that try were not measured apart.
- That `TestThinLinkKeepsBaseLayersAndRecovers` failed for the new padding. Only 5 of 40 draws had met all its limits before, and 4 did after.
