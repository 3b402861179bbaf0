# One send loop

**The problem.** A viewer's packets left by five loops: an open link, a copy of that for prepared frames, a limited link, a new load that might meet a policer, and a shared link.
Each had its own order, its own test of the pacer and its own rule for resends. [The last split](splitting-the-edge.md) had moved them whole. Neither the fan-out nor the estimator could be rebuilt without touching all five.

## The design

| Package | Job | Knows of |
|---|---|---|
| `allocate` | `Layers` turns a view and three budgets into layers. `Priority` orders frames. Both are pure. | No slot, clock or estimator |
| `pace` | A priority queue, a token bucket, and a parent bucket whose viewers wait in the same kind of queue | Only ids, priorities and bytes |
| `fanout` | Numbers, pads, writes and remembers packets | No view, and four methods of the estimator |
| `subscribe` | Slots, notices, the access link's state, and the loop that joins the three | |

| Was | Is |
|---|---|
| `gatherShared` | A lookup in `Batch.Add` |
| `takeTurns`, and bases first in a late flush | The priority `Base`, and within a priority the time for which a picture has stood |
| `sendOnTrial` | `Base` for tiles, and a rate of their own |
| `sendOnLine` | Two more priorities, and the parent bucket |
| Owed resends, in three loops | A slot's next packet, ahead of its frames |
| The first large frame, which stopped the whole link | A rate for large frames |
| Opening, rehearsal, survey and proofs | One start-up state, and one function that pads |
| `flushFirst`, `brief`, `dueSlots`, `HurriesUntil` and `renew` | `hurry.go`: who goes first, and one function for how much that flush sends. One of three audience limits is gone. |

`ExpectFloor` and `express` act at the sender and on the backbone, and are unchanged.

**It is hardly shorter.** The review had estimated 900 lines less. The four packages have 5,296 lines against 5,313, and 116 constants against 120. A subscriber has 59 methods against 96, in 32 files against 46.
The loops were only about 200 lines, and three interfaces cost as much. The rest is rules, and nearly each of them earns its place.

## Each rule turned off

The simulator ran the new code with one rule off. "Random links" are 240 or 720 runs of 14 s: nine newcomers on three drawn access links of 0.6 to 30 Mbps, a quarter of them policed.

| Rule | Without it | Kept |
|---|---|---|
| A base layer's resends run 30 ms ahead of the pacer | No difference on random links, or in 36 runs of `policers` | **No** |
| Padding up to the view's rate in the first 600 ms | None on random links. `policers` froze 1.34 s against 1.19, at 2.7 standard errors. | Yes |
| A lowered layer, and a new picture, yield in the queue | With the two above off too, `policers` served 0.9950 of the base layers that fit, against 0.9964. Neither of those does that alone. | Yes |
| Shorter bursts on a slow link | 9 of 240 runs broke `base_last`, against 5 | Yes |
| The guarded tiles' own rate | 26 violations against 17, in as many runs. [A crowd behind policers](policers.md) needed it. | Yes |
| The first large frame trickles | With all these off, every run of `slides` broke `resume_3s`. The rules were not tried apart there. | Yes |
| After a stall, each base layer's first packet passes the pacer | 7 of 240 stalled runs put a higher layer first, against none | Yes. We had dropped it. |
| Only the stage, on a relay that gives layers up; the last speaker stands in on a shared link | No clear difference, in four runs each | Yes: real processes, and larger offices, had shown their gains |

With all but the stall's rule off at once, every test of `edge` passed. So those tests alone cannot justify a deletion.

## Old against new

Moving the writer changed none of 44 traces. The loop changes nearly all, so it was compared on seeds that no test uses.

| Runs | That break a promise | Frozen seconds for each viewer |
|---|---|---|
| 720 of random links | 10; 10 | 0.669; 0.667 |
| 792 of the regression scenarios with access links, offices or quotas | 4; 5 | 5.33; 5.31 |
| 24 of `policers` at 0.1; 6 more; 12 packed | None | 1.19; 1.28, and 1.07; 1.39, and 1.53; 1.54 |
| 6 of `ordinary-lines` at 0.06; 6 packed | None | 1.50; 1.58, and 2.17; 2.16 |
| 6 of `worse-lines` at 0.06 | None | 4.8; 5.3 |
| 4 of `short-of-cpu` at 0.05 | 4; 4 | 151; 154 |

`policers` and `worse-lines` may be a tenth worse, at about two standard errors. That is not traced.

## As processes

`harborline` at 0.5 ran on a 32-core EPYC, old and new in turn. "Alone" is 0e3df26c with only this change, cut to 24 s with no faults, on five seeds.
"With the rest" is the whole scenario on three seeds, with all other work of that day. No valid run broke a promise.

| Build | Relays' cores | Switch p99, ms | Frozen seconds |
|---|---|---|---|
| 0e3df26c, cut | 8.46, 8.21, 8.21, 8.10, 7.96 | 181, 141, 145, 132, 146 | 0.21, 0.11, 0.28, 0.18, 0.22 |
| Alone | 8.19, 8.38, 8.09, 8.56, 8.08 | 154, 158, 172, 162, 139 | 0.14, 0.12, 0.31, 0.16, 0.28 |
| 0e3df26c, whole | Void, 8.06, 7.82 | Void, 146, 164 | Void, 1.8, 3.3 |
| With the rest | 8.55, 8.36, 8.50 | 189, 153, 197 | 2.2, 2.4, 3.3 |

The host withheld 1,763 core-seconds of the void run, 49 of the first with the rest, and under 9 of any other.
Alone, the medians of CPU and frozen time are no worse. That of the switch is 13 ms longer, within the old range. **With the rest the relays take 4 to 9% more.**
`BenchmarkFanOut`, which has no cipher or socket, takes 4 to 10% more for each packet. That is about 1% of a relay, and is spent on beginning each frame by the general path.

### Where the extra CPU goes

`perf record -a -g -F 299` sampled 22 s of that scenario, cut to 26 s with one crash. These are means of four seeds, at be6f28cf. All eight runs were valid, and broke no promise.

| Thousandths of a core | 0e3df26c | New |
|---|---|---|
| All relays | 9,009 | 9,381 |
| Sockets and cipher, whose change is probably the host's noise | 4,210 | 4,272 |
| The send path, with `switching`, `rewrite` and `codec` | 1,117 | 1,285 |
| The runtime, outside any function of ours: mostly its scheduler | 797 | 868 |
| The logs' turns, of which the visits' is most | 90 | 121 |
| The head count, the log of decisions, and questions from peers | | About 20 more |

So the send path is the largest part, though "alone" had hidden it in noise. Each viewer followed the cache to a frame, its packets and its first payload. A `switching.Stream` now reads the `Head` of its newest frames once.
**That fix has shown no gain.** Six runs that were to profile it were all void, since the host withheld 455 to 767 core-seconds of each. Two of each build broke promises.
The whole scenario then ran with it, on a host that was still busy. All six runs were valid, and broke no promise. Each cell has seeds 1 to 3.

| Build | Relays' cores | Switch p99, ms | Frozen seconds | Asked-layer share | Core-seconds withheld |
|---|---|---|---|---|---|
| 0e3df26c | 9.77, 9.20, 9.25 | 356, 246, 268 | 11.0, 4.6, 4.9 | 0.9933, 0.9985, 0.9973 | 764, 107, 363 |
| fc90a3f5 | 10.10, 9.69, 9.76 | 338, 259, 278 | 10.9, 4.6, 5.8 | 0.9941, 0.9982, 0.9976 | 588, 171, 357 |

**The relays still take 3 to 6% more, on every seed.** Switches and freezes followed the host, so these runs cannot tell the builds apart in those.
What is left to try is the loop's own work for each packet, in `sendQueued`, `place` and `holdsBack`, and the visits' log. A guess is that each paid debt, as a record of its own, wakes every relay.
Striking debts only with the next sweep would save that, but a crash would repeat the records of 8 s instead of 4, so it was not done.

## What the new draws found

Two fixed seeds met faults that the old code had too.

- **A trunk withheld a base layer for 24 ms,** between two frames. The slot dropped its chain, and waited 1.6 s for a keyframe beside a higher layer. It now goes on if no frame is missing.
- **Viewers that stayed on an emptied shared link** waited out the 2 s between raises with tiles withheld. They now get all base layers once those take under half of the link. Of 60 seeds, 10 broke a promise before either change, and 3 do now.

One of 400 runs of a link that shrinks to 300 kbps stood still for 150 ms just when its test looked. That run was among the test's 40 until the first rule above was dropped, which changed the draws and fixed nothing.

The open bug of shallow queues showed on 2 of 500 seeds before, and on 2 of 1,500 now. Its test would search for ten minutes, so it tries the file's own seed first.

## Wrong guesses

- That the loops were the bulk of the code.
- That start-up padding was redundant beside the first flight of base layers and the burst.
- That the extra CPU lay in the head count, the holds or the second Raft log.
