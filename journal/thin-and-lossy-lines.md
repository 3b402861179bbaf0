# Thin and lossy lines, second round

**Problem.** After [the first round](repair-on-the-last-mile.md), thin lines on `scenarios/ordinary-lines.yaml` still froze 3% of the time, and one lost
keyframe request cost everybody a second. Temporal layers and a playout delay were not built.

To find causes we logged each packet and frame of each viewer in the simulator, and sorted the freezes by what had come before them.
Simulator figures are medians of 6 to 12 seeds, with a tenth of the audience or less. "Thin" is that scenario with nine in ten attendees on its two thin lines.

## The result

Real processes, all 1,100 attendees, seeds 1 to 5 of `9ddafef`, on one 8-core AMD EPYC. Every run was valid and broke no promise.
The estimate was rebuilt in the same round, and has its part in this.

| Figure | Seeds 1 to 5 | Median | Worst | Target |
|---|---|---|---|---|
| Switch excess p99, ms | 397, 1,216, 322, 321, 402 | 397 | 1,216 | 300, worst 600: missed |
| Frozen share p99, % | 1.28, 1.17, 1.00, 1.03, 1.17 | 1.17 | 1.28 | 1: missed |
| Thin lines' frozen share p50, % | 2.15, 2.20, 2.45, 2.46, 2.69 | 2.45 | 2.69 | 1.2: missed |
| Thin lines' base served | 0.986, 0.988, 0.984, 0.985, 0.983 | 0.985 | 0.983 | 0.99: missed |
| Speech lost, % | 0.68, 0.85, 0.85, 0.89, 0.75 | 0.85 | 0.89 | 1: met |
| Join on the mobile line p50, ms | 654, 694, 670, 706, 692 | 692 | 706 | 1,000: met |
| Client overhead | 1.135 in each | 1.135 | 1.135 | 1.18: met |

In seed 2 one speaker's first frame came on time everywhere, and its stream then broke off for about a second. That is not traced.
A small audience flatters: with a tenth, the simulator gives 1.6% for thin lines and 0.993 served, because fewer newcomers ask for keyframes.

## Temporal layers

The lab's cameras have libwebrtc's patterns, and a frame counts as decodable only with all that it needs. A higher level starts again only at a frame that is marked as a sync.
We had read that a frame of the lowest level would do, but in Chromium's pattern the middle level refers across one.

| Option | Thin lines frozen |
|---|---|
| No thinning | 3.0% |
| Any layer at half its frame rate is a step | 5.7% |
| Only if its keyframe crosses the line in half a freeze, or the slot plays it and keyframes are rare (kept) | 3.1% |

We expected steps to help these lines, and they do not: a thinned high layer fits the mobile line, but its keyframes take over 200 ms there.
Thinning pays on other lines, by keeping a tile or a layer, and in replays, which now leave the higher levels out.

A relay that went on from a mark at first left frames out, in case the last relay had. The client then could not tell that the stream went on. Marks now say `full_rate`.

## A keyframe request that is not lost

| Option | Switch p99, median (worst), ms | Verdict |
|---|---|---|
| One PLI | 716 (1,228) | |
| Repeats, by a copy or by FIR's number | 318 (431) in the first round | The repeats reach the sender, which the promise forbids. |
| One message on the WebSocket, on lossy lines only (kept) | 362 (554) | A loss costs 200 ms. |

A message can be held up for any time, so the gate waits for the sender's answer and not for a timeout. Chromium makes the keyframe through `setParameters`.

What is left of the p99 is stalls of signalling. About half of all seeds have a `take_floor` or a request stalled, and one such switch is 3% of the samples.
The other seeds give 275 to 320 ms, from explicit viewers whose notice or view stalls. We saw no cure that a browser could use.

## Repair

The Go client repeated NACKs after 110 ms, though Chromium learns the round trip from this relay's echoes. Now both do: 48 and 47 ms on a 40 ms round trip.
That halved the freezes of the worse Wi-Fi line, from 0.47 to 0.25%.

| On thin lines, each with those above | Frozen |
|---|---|
| Before | 2.7% |
| Frames wait for no visit, and a second packet of padding follows a base frame | 2.5% |
| Base resends run ahead of the pacer, and probes wait for a frame's end | 2.2% |
| The longest wait goes first, unless its frame is too late anyway | 2.0% |
| The opening below | 1.7% |
| The rebuilt estimate, and a new stage that waits as a new tile does | 1.3% |

On the mobile line a tile's frames are 67 ms apart and a repair takes about 105, so a loss that shows 30 ms late is a freeze. Most last 200 to 240 ms.
Parity would have to repeat whole frames, since losses come in runs, and three tiles' worth does not fit beside the stage.

## The join

The lab ended a join without any slot that had a notice, so a lowered stage did not count, and the mobile line seemed to join in 0.6 s. By the definition it took 1.45 s.
The first 100 ms sent 250 kB of replays into a 47 kB queue.

| Option | Join, ms | Cost |
|---|---|---|
| Thinned replays | 1,320 | |
| And keyframes only, until the first report | 1,060 | Wired viewers froze 0.3% of the time. |
| Thinned replays, and base layers until the first report (kept) | 680 | The asked layer comes one report later. |

With the waits of a packed relay forced on, the simulator also showed newcomers' tiles freezing on clean lines. Their allowance had been sized for shorter visits.

That allowance also froze a newcomer's tiles once, when all eight had keyframes together. Letting a tile pass just before it freezes broke `base_last`
in 4 of 64 runs of `policers.yaml`, against none. Doing so only in the trial's last third broke it in none, and is kept. On `one-relay.yaml` the frozen share's p99
went from 0.27, 0.61 and 0.27% to 0.25, 0.33 and 0%.

## Playout delay

It is set in the page, where lip sync can allow for it and the relay pays nothing. WHEP players therefore get none.
The table has Chromium's drawn frames behind the scenario's lines, as the mean of three runs of 60 s, before and after all but the temporal layers.

| Line | Frozen before | After | From arrival to the screen, ms |
|---|---|---|---|
| Wired | 0.00% | 0.06% | 61 to 62 |
| Wi-Fi | 0.18% | 0.03% | 95 to 117 |
| Worse Wi-Fi | 0.36% | 0.13% | 99 to 115 |
| Mobile | 0.75% | 0.28% | 132 to 215 |
| Weak | 1.10% | 0.78% | 138 to 211 |

Each run rests on few freezes; the wired line's are one or two. Room for two repairs made a new speaker 85 ms later on Wi-Fi, so there is room for one.
At first the delay followed each notice of a thin line, and each rise was itself a freeze.

On `worse-lines.yaml` Chromium's freezes under outages fell from 1.2 to 0.25%. Under 250 ms stalls they rose from 0.8 to 1.8%, in single runs whose stalls differed: a stall loses nothing, so it sets no delay.
The Go clients there gained little. Thin lines froze 3.3% in place of 3.8%, and the p99 stayed near 5.5%.

## Tried, and not kept

| Idea | Result |
|---|---|
| Starting newcomers from a keyframe up to 6 s old and its lowest level since (`79cb7d1`) | A quarter fewer keyframes, but thin lines froze 2.5% in place of 2.4%. Those keyframes had been serving the next change of speaker. |
| Asking for the last speaker's base keyframe 200 ms later | No gain, and more bytes for everybody |
| Skipping a base keyframe when a higher one is due | No gain |
| Letting a late keyframe go once others have waited 130 ms | Starved tiles on overloaded lines: 15 of 800 thin seeds failed, against 4 |
| No second resend while one is on its way | Within the spread of the seeds |
| Sending a sender each repeated NACK twice | The same |
| Playing on past a lost frame of a higher level | Not built. By our reading of libwebrtc, Chromium can for only two of its pattern's eight frames. |
