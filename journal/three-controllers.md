# Three controllers

## The problem

The estimate had grown seed by seed: five detectors of delay, three readings of a train, and 2,975 lines. Several rules had no test that failed without them.
Beside a download, higher layers went on while base packets overflowed, which breaks `base_last`.

## What replaced what

The rebuild is `d325e30`, and its parent has the old estimator. The package is now 2,305 lines, of which about 650 were not touched.

| Before | Now |
|---|---|
| Spacing, ramp, drag, soundings' own test, faint signs | One CUSUM of each packet's time against the time that the estimate gives it |
| Survey, check and bucket trains, each with its reading; bursts timed apart | One reading, with six outcomes. A keyframe's burst is read by it too. |
| Jitter as the mean wait over the baseline | Jitter as the zigzag of delays |
| A floor for base layers beside a download | Base layers only beside a download |

We also considered pacing every link at what its traffic had lately proved, with no detector at all. It was not built: on a 12 Mbps line with 12 ms of jitter,
ordinary frames prove about 4.5 Mbps, so every keyframe would have taken well over twice as long.

## Against the old one and GCC

300 drawn last miles of each kind, with seeds that guided nothing: `go test ./internal/congestion -run GCC -yardstick -lines 300 -first-line 10000 -v`.
The kinds themselves were known to both of ours. Pion's GCC has no probing, so it starts at 4 Mbps and gets padding up to its target. Each cell is GCC; old; new.

| Line | Time with a base layer shed | Lines on which base packets overflow beside higher layers | Share of the line used | Padding |
|---|---|---|---|---|
| Jitter and loss | 2.9%; 0; 0 | 2%; 0; 0 | 0.72; 0.88; 0.87 | 12%; 1.4%; 0.7% |
| Outages | 21%; 0; 0 | 3%; 0; 0 | 0.62; 0.88; 0.87 | 10%; 1.4%; 0.7% |
| Stalls | 3.1%; 0; 0 | 3.3%; 0; 0.3% | 0.72; 0.88; 0.87 | 12%; 1.4%; 0.7% |
| A policer | 2.9%; 0; 0 | 29%; 0; 0 | 0.78; 0.89; 0.89 | 12%; 5.2%; 5.1% |
| A download | 77%; 4.1%; 2.0% | 17%; 63%; 5.7% | 0.28; 0.65; 0.50 | 5.9%; 1.6%; 0.5% |

In the simulator, 3,000 fresh `-thin` seeds failed 12 times before and 6 times after. Two more such sweeps of the new code gave 7 and 11, so the gain is modest. With `-harsh` too, 49 of 600 failed both before and after. The emulated link misses
17 limits in 20 seeds, against 15. A report costs 29 ns a packet against 21, so a line that has shown itself fast now skips the timing.

## A download

72 attendees on each of eight lines, from 1.5 to 100 Mbps, for 15 s beside CUBIC. Breaches of `base_last`:

| Step | Breaches |
|---|---|
| The old estimator | 1,337 |
| A standing queue that has climbed and is not ours leaves base layers only | about 400 |
| Base layers first while the delay climbs; the old layer stops at once | about 200 |
| A wait that is not ours and comes with heavy loss counts at once, and each new climb renews it | 51 |

The last step mattered because a viewer who joins never sees the empty queue, but does see the first overflow. 30 of the 51 are on 1.5 Mbps with 25 ms of jitter.
Renewing on any climb gave 24 in all, but a mobile line's delay wanders, and it could have stayed at base layers for good. So the climb must be 15 ms.
`resume_3s` still breaks on the deep queues, about as often as before: the transfer's slow start drops half of all packets for seconds.

In Chromium beside a real download, one run of three had a gap of 2.3 s. Our reading is a lost resend, which the browser asks for again only after a round trip of a second.
It is no longer told that round trip while the delay climbs. Six runs of six then had 1.1 to 1.2 s, but so had six others without the change.

## What failed, and wrong guesses

- Jitter measured against the baseline took a join's queue for 20 ms of jitter, or froze behind a download. The zigzag needs no baseline.
- Draining a queue by pacing at 30 to 60% made joins on thin lines worse: 5 and 12 late resumes in 1,440, against 1.
- A pause can squeeze a newcomer's first burst together, and a phone then passed for a fast line. A burst whose end is lost now raises a doubt: 6 breaches in 1,920 stalling phones, against 17.
- Under 25 ms of jitter, a join's own queue sometimes passed for a download. A link that still delivers what it was found to carry is now never taken for crowded.
- Pooling the slopes of several trains, to see through jitter, changed nothing. Nor did letting base layers fill 99% of the estimate (8 thin seeds of 3,000, against 6).
- A tail's rate from its first loss to its last was biased low. The losses just before an arrival are when the bucket was nearest to a packet's size, and they made a second train needless.
- We switched 72 rules off one at a time. 38 failed no test. Those that had a case got a test, and the rest were deleted. Six of those came back within the hour,
  when more seeds showed what they were for. Eight seeds of the emulated link are too few to call a rule useless.

## What cannot be fixed this way

A policer with tokens looks exactly like a wide link. If they run out over a second after it began, base packets are lost for a round trip before anybody can know.
Most `-harsh` failures are of that kind. Emptying the bucket all the time, or holding higher layers to a beat, would find or hide it, and clean links would pay.
