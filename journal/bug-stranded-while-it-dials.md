# A relay sent its clients away while it was still dialling its trunks

**Found by.** The simulator's sweep.

| Regression | How it showed | Of 40 other seeds, before |
|---|---|---|
| `an-equal-side-dials-late` | A part of one of two equal sides had yet to dial a long trunk. Its clients went to the other side, and lost their senders until the partition ended. | 4 |
| `a-region-restarts-602805` | A whole region crashed, and was back after 1.7 s. Its senders had not got onto the only other relay by then, which was far and stranded. A tile was back after up to 3.1 s. | 21 |
| `a-hub-and-a-refuge-crash-601374` | The hub of three lone relays crashed, and then the one that its clients went to. The third refused clients as stranded, and they were parted from their senders for up to 3.8 s. | 23 |
| `a-pause-beside-a-split-602082` | A transit relay paused as another region split. A tile was back after 3.02 s. | 15 |

**Cause.** A relay with no working trunk said that it was stranded after 250 ms, which is less than a long trunk takes to dial. Only the first case was traced to that; the other three went with its fix.

**Fix.** It waits as long as its longest trunk takes to dial: 250 ms and two round trips, and still 1 s at most. One that a drain cuts off does not wait for that.

**Tests.** Those four regressions, three of them also in `TestRegressionsHoldOnOtherSeeds`. None of the four shows its breach on seeds 1 to 40 any more.

**What failed.** Waiting also for the trunk's advert mended the same four, but made `no-copy-of-a-session-is-in-reach-18743` 70 ms late.

**What it broke.** A tester of this fix cut off a lone relay that was 140 ms from the rest. Its browsers were back after 3.1 to 3.4 s, where the last release took 2.6 to 3.0.
So a relay that is alone does not wait for a trunk of over 100 ms. `a-far-lone-relay-is-cut-off` in `TestRegressions` shows it.

**Cost.** The clients of a relay that really is cut off are told later, by two round trips of its longest trunk. With 120 ms each way, before that exception, `move` came 1.3 s after the cut, where it had come after 0.9 s.
