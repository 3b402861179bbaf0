# Leaving a draining relay without a gap

**Problem.** A drain cost attendees of other relays at most 259 ms, and those who moved up to 1.25 s. The aim is 300 ms for all.
A browser has a new decoder after a move, so it needs a keyframe that it has not had. The first movers get one, which shuts the
sender's gate, and the rest wait 1.08 s. [Moving people at different times](changing-a-running-cluster.md#what-did-not-work) had not helped.

## Options

The first three were rejected on paper.

1. *Warm the next relay's demand and keyframes, then move.* A keyframe from before the move is one that the client has had, and it
   has just shut the gate. The gates of nine sources are never open together.
2. *Put the old relay's position in the resume token*, and go on with no keyframe. The lab's clients could decode that, and no browser can.
   It would have mended the figure alone.
3. *Let both relays send until the client chooses.* It doubles the last mile's load, and sends packets twice, against `ordered_once`.
4. *Cut each stream at a keyframe.* The old relay plays up to the next one, and the new relay starts there. The wait at the gate is
   as long as before, and nobody sees it.

We built 4, in 1a6e9e6. Both relays must mean the same keyframe, which their clocks cannot settle, so the old one gives marks. It is asked only
once the new connection is up: had the marks come with `move`, a keyframe during the six round trips of connecting would be a gap.
Sound gains too, since a browser with no marks was kept deaf for 300 ms.

## Results

Those who move, p50 / p99 / max in ms. Real processes, seed 1, both versions at once on one machine:

| | Before | After |
|---|---|---|
| `drain.yaml` | 134 / 1,200 / 1,238 | 110 / 185 / 196 |
| `rolling-restart.yaml` | 147 / 1,192 / 1,215 | 99 / 187 / 250 |

A drain now takes up to 2 s, where it took half a second. In the simulator, `rolling-restart.yaml` with one last mile for all
(five seeds: the median p50 and p99, and the greatest max). "Before" also lacks some later changes to the bandwidth estimate.

| Last mile | Before | After | After, with higher layers playing on over a congested link |
|---|---|---|---|
| 25 Mbps, 50 ms, 1% loss | 386 / 1,392 / 1,656 | 147 / 316 / 508 | |
| 3 Mbps, 12 ms | 291 / 1,268 / 1,440 | 193 / 546 / 788 | 176 / 393 / 692, and `base_last` broke once |
| 1.2 Mbps, 30 ms | 790 / 1,524 / 2,215 | 610 / 1,208 / 1,773 | 618 / 1,372 / 2,139 |

On the first link those who stay fare the same (154 / 313 / 522). The last column is the product without the `thin` line of `edge/handover.go`.
It broke a promise, so on a congested link only base layers play on. Passing the bandwidth estimate along with the marks might mend those rows, and was not tried.

## What failed

- **Gaps of 500 to 600 ms after a speaker switch**, in 5 of 24 seeds of `drain.yaml`. The first guess was a tile that became the stage, and stopped at the old
  relay while the new one waited for a higher layer. That can happen, and now the base layer stands in at once, but the gaps stayed.
  The cause was that the new relay, relying on the old, sent nothing. So it heard no feedback, took the client for one without keys, and held it to 700 kbps. It now pads at 100 kbps.
- **Lingering for every client** would have changed what other clients are promised: `closed` with `superseded`. A join asks for it.

## What is left

Of 48 simulated runs, 5 have a gap over 300 ms, at most 904 ms. The three above 310 ms have a speaker switch just after the drain, hit those who stay too, and were not traced further.
A Go sender still stops before it starts again. While any sender moves, viewers get `source_unreachable` for a moment.
