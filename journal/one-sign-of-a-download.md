# One sign of a download

**Problem.** One estimator served every kind of link, with a hidden switch for trunks in 20 places. Five detectors looked for a download, and a sixth undid them.
They also took thin lines for downloads: of 40 phones, 27 changed layer over 3 s after joining, and 31 were not back 5 s after a squeeze.

## What replaced what

| Before | Now |
|---|---|
| One `Estimator`, and five states | One `meter` and a common core. `AccessEstimator` and `TrunkEstimator` each order their own steps, and package `sharedlink` decides for an office. |
| Overflow, waits for others, correlation, false alarms, and trains that looked shared | One CUSUM test. A loss counts for a download if its report has waited for others' packets, and against one if not. |
| A trunk's start-up, spread over the search | One function. Both kinds of link end it by the same instant, `basesUntil`. |
| Arrivals back to back, as a sign of our own queue | Deleted |

All 40 phones now meet both limits. The package went from 5,039 lines to about 4,830. **That misses the aim** of less than the 4,630 of 0e3df26c.
A flag, `vital`, still sets a trunk apart in seven places of the core, and a viewer's start-up padding is still in `subscribe`.

## On lines that guided nothing

400 drawn last miles of each kind, or 80 trunks, from seed 200,000. Each cell is before; now. Lines count from 1 s after a join or a change.

| Line | Lines on which base packets overflow beside higher layers | Time with a base layer shed | Share used |
|---|---|---|---|
| Plain | 0; 0 | 0; 0 | 0.859; 0.862 |
| 15 to 45 ms of jitter | 0; 0 | 0; 0 | 0.846; 0.853 |
| Stalls and outages | 0; 0 | 0; 0 | 0.863; 0.867 |
| A squeeze | 0; 0 | 0.2%; 0.2% | 0.798; 0.807 |
| A policer | 6; 7 | 0; 0 | 0.855; 0.866 |
| One of under 2 Mbps, and pauses | 9; **13** | 0; 0 | 0.765; 0.762 |
| A download from the join | 24; 26 | 0.3%; 0.4% | 0.49; 0.49 |
| One that begins later | 16; **21** | 2.9%; **4.3%** | 0.57; 0.57 |
| One in a queue of 25 to 60 ms | 31; **47** | 1.0%; 1.4% | 0.55; 0.57 |
| Trunks: lossy, squeezed, policed | 0; 0 | 0; 0 | The same |

So lines with no download gain a little, and those with one lose. With 30 seeds of the tests of squeezes, noise and joins, 66 limits were missed, against 98.

Pion's GCC ran on 60 lines of each of the five kinds in `lines_test.go`, counted from 3 s (`-run GCC -reference -lines 60 -first-line 200000`). Each cell is GCC; ours.

| Line | Time with a base layer shed | Lines that overflow | Share used |
|---|---|---|---|
| Jitter and loss | 3.2%; 0 | 1; 0 | 0.70; 0.84 |
| Outages | 20%; 0 | 1; 0 | 0.58; 0.84 |
| Stalls | 4.5%; 0 | 0; 0 | 0.68; 0.85 |
| A policer | 3.6%; 0 | 20; 0 | 0.78; 0.86 |
| A download | 74%; 0.4% | 10; 0 | 0.30; 0.48 |

## What could not go

We turned 34 rules off, one at a time, on 120 to 200 drawn lines of each kind. Few of them move those figures, so we also ran the tests of whole lines.

| Off | What showed it |
|---|---|
| Trimming | Drawn policers are better without it, but `jittery-policer` fails on some seeds. |
| A burst that is cut off | Three tests of policed offices and viewers |
| Random loss in a train's head | A trunk with 20% of loss is probed without end. It now counts on last miles too. |
| A trunk's abrupt losses | We deleted it, and harsh seed 47 lost base packets to a policer. |
| A standing queue | Squeezes behind queues of 300 ms and more |
| Less sent and less delivered | Base layers are shed twice as long beside a download. |
| Slow packets | An idle trunk does not find that it has become thin. |
| Ten smaller rules | Each fails one or two tests of the package, mostly on one seed. We kept them, and some may be needless. |

## What failed, and wrong guesses

- One loss behind others as a sign was as good beside downloads as the old detectors. But a longer route then cost 3 s of higher layers.
- To demand pairs before a verdict doubled the time with a shed layer: a thin line with base layers has few. They are now asked for only under heavy loss, which a squeeze also brings.
- Letting the evidence fade with the usual loss gained nothing, and nor did remembering an earlier suspicion.
- Most overflows behind a deep queue come in the download's slow start, under a second after its first sign. No detector can prevent those.
- One new rule came from one seed: a head that is cut off, on a link known to hold it, first halves what that is known to hold. Over 30 seeds it saves three missed limits of 69.
