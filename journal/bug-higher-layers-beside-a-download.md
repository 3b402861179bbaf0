# Beside a download, higher layers went on while base packets overflowed

**Found by.** The review before this round, with a Reno-like flow beside a third of the viewers. An outside check then saw tiles stop for up to 8.5 s on a 20 Mbps line.

We drew one last mile to a run, with a CUBIC or Reno flow that begins at the join or 6 s later, and logged each report.

| Cause | Fix |
|---|---|
| A download was known only by a wait of 20 ms that stood for 250 ms. A queue of 30 to 50 ms overflows first. | Losses next to packets that waited for others' traffic stop higher layers (`spill.go`). So does a climb of 10 ms on a line with time to spare. |
| The verdict lapsed after 10 s while the delay still climbed. | Every further stair renews it. Stairs over 5 s apart are a clock's drift. |
| A probe tells a shared line by the spacing of its head. Above 5 Mbps, padding arrives too close together to leave the gaps that were counted. The relay's share then passed for a policer, and fell with each probe until base layers were shed. | Many small gaps count too, and so does a tail that is lost next to others' traffic. |
| Repair was held to 40% of the load, while a third of all packets and of their resends were lost. | It may take as much as the base layers, while nothing else is sent. |

| | Before | After |
|---|---|---|
| Drawn lines of 2.5 to 40 Mbps that break `base_last`, after the download's first second | 45 of 300 | 7 of 300 |
| The outside check's `lines-bulk`, seed 2801, on real processes: `base_last` | 26 | 5 |
| The same: `resume_3s` | 3 | 0 |

**Tests.** The regression `download-fills-a-shallow-queue` has eight such lines. It failed on 24 of 24 seeds, and with this fix on 12 of 72. `TestDrawnLines` allows a third of the overflows and a tenth of the shedding that it did.
Its bound on the share of such a line that is used went from 0.5 to 0.45, since base layers alone now come to just under 0.5.

**Cost.** Beside a download the stage is on its base layer throughout. On 300 drawn lines each with random loss, with outages or stalls, and with policers, the asked-layer share moved by 0.0001 at most.
That missed lines with both heavy jitter and random loss, which passed for downloads: at 50 ms and 1%, the share fell from 0.99 to 0.90.
[Their fix](bug-jitter-and-loss-pass-for-a-download.md) wins back most of that, and gives up some of the gain above.

**Not kept.** Pacing slowly while a wait stands, restoring the earlier estimate, and a floor under the estimate each changed little.
Taking two quick spills for a download was better beside one, but held a line that had only become thinner to base layers for 10 s.

**Still open.** `open/download-at-a-join.yaml` shows it. A flow in slow start fills any queue within a few round trips, and the relay has no sign before that.
What is left is mostly that first overflow, in a connection's second second. Lines of 2 to 4.5 Mbps with queues of 30 to 60 ms are the worst: 6% break `base_last`, and 5% `resume_3s`.
A flow there keeps the queue from ever emptying, so the least delay hides the wait, and the line looks like a policer.

**A fault of the fix.** A probe of over 512 packets that overflowed a 25 Mbps line by itself passed for a download, since only so many counted as the relay's own. `TestRandomLossLowersNobody` caught that.
The same mistake had caught real downloads at a join, and without it that regression failed on 25 of 72 seeds.
So heavy loss in a line's first 2 s now stops higher layers too, each stair prolongs that, and any climb after a spill counts as a download.

With all of this, the outside check's `lines-bulk` broke `base_last` once on each of seeds 2802 and 2803. On 2802 two tiles also stopped for 5 s, with a notice, one of them on 20 Mbps just after the download began.
The simulator does not show that on such a line. Restoring half of the line's measured rate at a verdict helped thin lines a little, and was not confirmed on real processes.
