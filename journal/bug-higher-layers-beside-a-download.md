# Beside a download, higher layers went on while base packets overflowed

**What still happens.** A download on the same line can cost base packets, or stop tiles for over 3 s. On a trunk it costs base packets as it begins.

The detectors of this page have since become [one](one-sign-of-a-download.md), and their own two tests have gone.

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

**A fault of the fix.** A probe of over 512 packets that overflowed a 25 Mbps line by itself passed for a download, since only so many counted as the relay's own. `TestRandomLossLowersNobody` caught that.
The same mistake had caught real downloads at a join, and without it that regression failed on 25 of 72 seeds.
So heavy loss in a line's first 2 s now stops higher layers too, each stair prolongs that, and any climb after a spill counts as a download.

With all of this, the outside check's `lines-bulk` broke `base_last` once on each of seeds 2802 and 2803. On 2802 two tiles also stopped for 5 s, with a notice, one of them on 20 Mbps just after the download began.
The simulator does not show that on such a line. Restoring half of the line's measured rate at a verdict helped thin lines a little, and was not confirmed on real processes.

## Slow start passed for jitter

**Found by.** Running that regression on other seeds, and logging each report of the lines that failed.

| Cause | Fix |
|---|---|
| A download's slow start makes delays zigzag. The jitter then read 10 to 20 ms on a line that had none, and excused every wait and loss. | Packets that left together show the line's own jitter, since a download cannot get between them (`spacing.go`). |
| A first spill might be a thinner line, so a verdict took a second one. | One is enough if such pairs in the same report show the line's rate. |
| A queue that is never empty hides the wait, so the line looked like a policer. | The longest delay that ours do not explain is kept for a second, and compared with the least that is seen later too (`others.go`). A new line that cuts a burst off within 25 ms of queue carries only base layers for 3 s, and any such wait is then a verdict. |
| The relay's share stayed as the capacity after a verdict, so base layers were shed. | While a base layer is shed on a crowded line, each pair raises the estimate towards the line's rate. |

That probation replaces the hold of 1.1 s, its renewal by stairs, and the rule for heavy loss on a new line. The kept delay replaces `tailSpills`.

| Runs that break a promise. The simulator's seeds are from 700,001, and were not looked at before. | Before | After |
|---|---|---|
| `download-fills-a-shallow-queue` | 19 of 72 | 0 |
| `download-at-a-join` | 38 of 40 | 2 |
| Ten drawn lines of 2.5 to 40 Mbps to a run | 34 of 100 | 1 |
| The estimator alone, 300 lines each with a jitter of 0, 6 and 18 ms and a download from 5 to 7 s on. These seeds guided the work. | 8, 18, 31 | 0, 5, 20 |
| Breaches in the outside check's `lines-bulk`, seed 3101, one run each on real processes | 6 | 1 |

**Test.** `TestADownloadIsRecognisedBeforeBasePacketsOverflow`.

**Cost.** A line that spills stays on base layers for 3 s, not 1.1 s. So does a new one that only seems to: a queue of under 25 ms, a policer with jitter, or a run of random loss that ends with a burst.
On 150 drawn policed lines the asked-layer share fell from 0.9985 to 0.989. On plain ones it stayed at 0.9988. Frozen seconds in the first row rose from 1.02 to 1.29.

**What failed.** Any heavy loss as the reason for a probation lowered lines with random loss. A line's rate from 64 pairs lagged behind a squeeze, which then passed for a download and kept its estimate too high.
Renewing a verdict at each wait for others changed nothing.

## Jitter half as long as the queue

**Found by.** The same regression on other seeds.

| Cause | Fix |
|---|---|
| Jitter hid each wait, so a probation ended and higher layers began beside the download. | A download drops packets only at the top of its cycle. A probation goes on while reports with losses are later than the others (`tide.go`). |
| The relay's share passed for a policer of 200 to 500 kbps, and base layers were shed for seconds. | A line is shared if its pairs are much faster than that, and it has never taken a burst as a policer would (`onlyShare`). |

| Runs that break a promise, on seeds from 1,300,001 that did not guide the work | Before | After |
|---|---|---|
| `download-on-a-jittery-line` | 71 of 100 | 23 |
| Its breaches of `base_last`, and of `resume_3s` | 99, 60 | 27, 5 |
| `download-at-a-join`, before the last changes to both rules. The difference may be chance. | 10 of 300 | 6 |

On real processes the outside check's `lines-bulk`, seed 3101, broke nothing in one run, also before those changes.

**Tests.** `TestADownloadUnderJitterShedsNoBaseLayerForLong`. The rule on late reports, and its tests, [have since gone](one-sign-of-a-download.md).

**Cost.** On lines of 4 to 8 Mbps with 15 to 20 ms of jitter, 1 to 2% of loss and a shallow queue or a policer, the asked-layer share fell from 0.98 to 0.96, and frozen seconds rose from 0.35 to 0.46.
In an earlier version, a jittery policer below the base layers' rate passed for a share once, which raised its frozen seconds from 38 to 44. That was not measured again.

**What failed.** Letting late losses begin a probation or give a verdict halved the breaches again, but held lines with jitter and random loss to base layers for up to three quarters of the time.
Taking any overflow behind a wait for a share mended only half of the shedding.
Pairs from before a squeeze made a line that had become thin pass for a share, which `TestThinLinkKeepsBaseLayersAndRecovers` caught. On all but a new line only later pairs count now.

A probation could still end between two of the download's losses. So late losses now begin one too, but only on a line that has been suspected before and has shown no deep queue (a rule that has since gone).
Of seeds 1 to 60, 16 broke `base_last` before and 5 after. On 12 seeds of lines with 20 to 50 ms of jitter, random loss and no download, the asked-layer share stayed at 0.98.
Without the condition on the queue, a line took 6 s to recover from a squeeze, not 5.

**Still open.** `open/download-on-a-jittery-line.yaml` shows the rest, which was not traced.
With less jitter it happens at about 1 join in 1,000, which `TestADownloadAtAJoinNeverBreaksAPromise` shows.

## After a change of relay

**Found by.** The independent check's `lines-bulk`, on lines with no jitter. Each case was seen once there, and both are **still open**.

| Line | What happened | Test, expected to fail |
|---|---|---|
| 5 Mbps, a queue of 300 ms | After a crash, the dial and the handshake took 1.6 s in the full queue. Most of the new relay's first packets then overflowed, and each repair waited in that queue. Pictures stood for 3.3 to 3.7 s. | `TestPicturesResumeAfterAFailoverBehindADownloadsDeepQueue` |
| 20 Mbps, a queue of 30 ms | A viewer moved by itself, and the high layer's first burst overflowed. The new relay then sent only about 30 packets a second, as if that were the line's capacity. Two tiles stood for 6 s, until the next move. | `open/failover-beside-a-download.yaml`, on its own seed. It was 1 run in 180 of that scenario and two like it. |

**What failed.** A client that has moved skips a newcomer's opening with base layers, so we gave it one.
In the edge's rig, over 60 phases of the download on the first line, the longest standstill after the handshake averaged 1.59 s with and without it. On the second line it averaged 0.88 s both ways.
In the simulator, with a queue of 300 ms, 30 seeds had as many breaches with it as without. An opening only after a slow handshake changed nothing either.
We did not find which of the estimator's rules holds the second line down, and tried no change to them.

## On a trunk

**Found by.** A tester of workloads, on real processes: a download began on a branch's trunk of 10 Mbps, and pictures stood for over 3 s.

**Cause.** A trunk never took a queue for others' traffic. It took its own share for the capacity, the download took what that left, and base layers were shed.

**Fix.** A trunk that has shown a limit yields when a standing queue overflows though its own packets leave time to spare. A last mile's signs then keep that verdict up, but cannot begin it.

| 12 simulated seeds | `resume_3s` before, after | `base_last` before, after |
|---|---|---|
| A download of 9 s | 193, 0 | 42, 26 |
| One of 35 s | 127, 0 | 68, 25 |

Without those signs the second row had 12 and 61. To let a climb begin the verdict gained nothing.

**Cost.** The region behind such a trunk has base layers until 10 s after the download.

**Test.** The regression `download-on-a-trunk`.

**Still open.** The download's slow start fills the queue within 0.4 s, so base packets overflow in a second that has had higher layers. `TestOpenBugs` shows that.

## Strict tests

`TestDrawnLines` allows no overflow now. About one drawn line in 150 still has one beside a download, and 7 of 300 jittery ones shed a base layer for over 1.5 s.
`TestNoDrawnLineOverflowsBesideADownload` and `TestADownloadUnderJitterNeverShedsABaseLayerForLong` are expected to fail.

`open/failover-beside-a-download.yaml` broke `resume_3s` on 6 of 40 seeds, by up to 2 s in those that we read. Since [a policer is read from the first padding](a-shared-policer.md#the-first-padding-gives-the-rate) and viewers [pace themselves for neighbours](neighbours-on-a-roomy-line.md), none of 41 does, so that mark is gone. We do not know which change did it.
