# A few random scenarios still break a deadline, for causes that are not traced

**What still happens.** If several relays fail together, or a route is full, a picture can be 1.5 s late, and rarely over 4 s. A full route can also lack base packets for a second. Late means beyond the promised 3 s.

**Found by.** The simulator's sweep of seeds that had guided no fix. [The figures](earlier-measurements.md#random-scenarios) have the counts.

**Open.** `TestOpenBugs` runs the files that are named here. In the first, several relays fail within moments. [Three like it are mended](bug-stranded-while-it-dials.md).

| File | What breaks | Of 40 other seeds |
|---|---|---|
| `all-crash-and-the-first-back-pauses-602717` | Both relays of a cluster crash, and the first to return is paused. A tile is back after 3.01 s. | 5, from 12 before [quicker starts after a move](bug-relays-boot-one-by-one.md) |

Those four come from plain seeds 600001 to 602000, of which 4 failed, and seeds 602001 to 604000 with sound, of which 13 did. Twelve of those 17 look like a thin or squeezed trunk.
In the last, 602341 with sound, a trunk that had just come back was offered higher layers and not one base layer. `a-trunk-returns-far-from-its-senders-602341` showed that with no sound, on 3 of 40 seeds. It now passes on all 40, and is among the regressions. We do not know which change did it.
The new link is asked for the layer at once, but the request goes to the far end of a chain of six regions, and the keyframe takes 0.65 s to come. No fix was tried.

Sound seed 1000636, `both-ways-round-a-ring-are-full-1000636`, breaks `base_last` on 3 of 40 other seeds. Both ways round a ring bar a source, so it goes back to the shorter one, which sheds it, though the longer was still carrying it.
The audit blames a trunk of the longer way. Seed 2002830 looked alike, but had [a cause that is mended](bug-leaving-sources-hold-a-trunks-room.md). That fix does not help 1000636.

In sound seed 2002190 a last mile is offered higher layers and nothing of one source. It is not traced, and its scenario passes on 30 other seeds.

These, from the sweep before, are mended.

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

On real processes, [an outside check](twelfth-check.md#after-the-last-fix) had two tiles stand for 7.4 s when a relay crashed during its region's cut. That is not traced, and has no test.
Its seed and two more broke nothing when they ran again with 24 viewers, nor did 300 simulated crashes on either side of such a cut.

## More of them

| Run | What is known |
|---|---|
| `open/policed-chain.yaml`, 18 of 48 seeds | Tiles are up to a second late, or a trunk lacks a base layer, once a speaker's relay has 35% of its CPU. In its own seed, a source's route turns to the other way round the ring. The first trunk there, which is policed and starts at that relay, is allowed the base layer, but a keyframe crosses it 1.1 s late, as the quota ends. The audit blames the former way, which no longer gets the tickets. Why that trunk stands is not traced, and no fix was tried. |
| Thin seed 8800227 | A squeezed trunk still had room for its load, and its few losses raised no doubt before the load tripled. A doubt at losses beside slow pairs did not mend it. Its scenario failed on 1 of 200 other seeds. The seed has passed since the estimator was split, which we take for chance. |
| Harsh seed 8800461 | A tile is 0.25 s late in a one-way split, on a thin ring. A full trunk had shed it 0.8 s before the split, which then took 2.4 s: each is within 3 s, and their sum is not. The split passes on 120 other seeds, so the seed itself is marked. No fix was tried. |
| `harborline-scenes.yaml` on real processes, one of four small runs on busy cores | The recording's stage went back by 293 ms at a plain switch just after the partition healed, which broke `recording_whole`. Its report was not kept. Five other recordings of that scenario have no step back of 150 ms. A guess is that the new speaker's first frames were held up on a trunk, and so [dated late](bug-a-recorded-picture-is-dated-late.md). It has no test, and no fix was tried. |
| [The bad day on many hosts](runs-on-many-hosts.md#the-bad-day-again) | Where a host lost cores, 3 kB entered an office's line twice. That is not traced, and has no test. Its [four early keyframe requests](bug-a-held-up-keyframe-request.md#a-line-that-stalls-twice) and [44 breaches of `ordered_once`](bug-two-relays-serve-a-slow-mover.md) have causes that fit them. |
| [The outside check's](fourteenth-check.md) `members-replaced`, on four cores | Pictures were back after 3.0 to 3.5 s when 9 of 18 relays left at once. It has no test. |
