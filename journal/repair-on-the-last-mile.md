# Repair on the last mile

**Problem.** On `scenarios/ordinary-lines.yaml`, with no fault, Wi-Fi viewers were frozen 1 to 2% of the time and 2% of speech was lost. Most freezes came of a
lost end of a frame, which a client sees only when the next frame comes, or of a lost resend, which Chromium asks for again only after 110 ms.

The steps below were measured in the simulator with a tenth of the audience, as medians of seeds 1 to 5. Each includes those above it.

| Step | Switch excess p99, ms | Frozen p99 | Speech lost |
|---|---|---|---|
| Before | 602 | 2.4% | 2.2% |
| Resend what transport-wide feedback names as lost | 317 | 1.3% | 2.2% |
| Repeat keyframe requests, and ask for the ends of a sender's frames | 319 | 0.9% | 2.3% |
| Redundant sound | 317 | 1.1% | 0.9% |

Eight seeds that had guided nothing, and one real run with 330 attendees, gave these. Other work on the edge landed between the two builds.

| | Simulator: median (worst), before | Now | Real run, before | Now |
|---|---|---|---|---|
| Switch excess p99, ms | 543 (1,264) | 318 (431) | 618 | 332 |
| Frozen share p99 | 2.7% (4.9%) | 1.1% (1.4%) | 3.9% | 1.4% |
| Thin lines' frozen share p50 | 3.4% (3.6%) | 3.1% (3.5%) | 4.1% | 3.7% |
| Speech lost | 2.3% (2.7%) | 0.84% (0.94%) | 2.3% | 0.95% |
| Client overhead | 1.083 | 1.099 | 1.116 | 1.132 |
| Relays' cores | | | 0.89 | 0.97 |

In Chromium, on a 40 ms round trip that loses 4% in bursts of three each way (three runs of 68 s, one stream of each layer):

| | High layer frozen | Low layer frozen | Sound concealed |
|---|---|---|---|
| Before | 0.9 to 2.1% | 0 to 3.7% | 4.0 to 4.5% |
| Now | 0 to 0.3% | 0.3 to 0.6% | 0.5 to 0.8% |

## Whose reports to believe

At first every report of loss brought a resend. An outside check with pion's clients then counted 783 packets that came twice or unasked, on lines that lose nothing.
pion seems to name as lost what its application has only read late. Reports now count once the client's own NACKs have agreed with them for a while. That also keeps
clean lines from ever paying. The check then counted none.

## A keyframe request that is not lost

One lost request made every viewer wait 1.08 s, and a second request would break the promise of one a second.

| Option | Verdict |
|---|---|
| Ask over the WebSocket | Not built. A loss there stalls for 200 ms, encoders have no WebSocket, and each client would need code for it. |
| FIR, whose sequence number marks a repeat | Not built. It rests on each sender heeding that number. |
| **Send the very same SRTCP packet again** | Built (`068c9e5`), and taken out again. Replay protection lets one copy through, but the copies do reach the sender, and one without it saw 357 of 563 requests too soon. The figures on this page were taken with it. |

The gate's interval starts again with each copy, since any may be the one that arrives. The worst seed's switch p99 fell from 1,268 to 381 ms.

## Redundant sound

Each packet carries the one before it, only on lines that have shown loss. Doing so on thin lines too cut lost speech to 0.6%, but its bytes doubled
the freezes on the 750 kbps line (3.5 to 7.1%). So a limited line gets none. A browser sends what the answer lists first, so the library changes its codec when the relay reports loss.

## A tile that was shed for 3 s

After these changes `resume_3s` broke in 1 of 32 seeds of the scenario, and in 10 of 16 with 220 attendees who were all on the two thin lines. We suspected the resends.
A trace of the estimate showed that a false doubt was settled by the spacing of a train's head, which lasts about 25 ms on the 750 kbps line. With 8 ms of jitter it read 604 kbps,
and a tile was shed. Ordinary trains are as short, so the estimate took 2.8 s to rise again. We did not find out which change had made this common.

The tail queues behind the head, so the two together last several times as long, and their time gives a rate that jitter can only lower. The head's rate is now raised to that.
The table counts tiles shed after the first 5 s, for 100 attendees on that line.

| Option | Result |
|---|---|
| As it was | 128 tiles shed in 8 seeds |
| Never below what the whole train proves (kept) | 9 tiles, and none of the 16 seeds breaks `resume_3s` |
| The same, and a check that clears a line also raises its estimate | 15 tiles |
| A second train with a longer head | Padding took 5.5% of a phone's line, over the limit of 5% |
| Long trains whenever a base layer is shed under jitter | Padding took up to 14% of a link that is really too thin |

On fresh seeds the scenario then passed 24 of 24, and the thin lines alone 19 of 20. The one failure was a newcomer's and is not traced.

## Tried, and not kept

| Idea | Result |
|---|---|
| Padding after every frame on every lossy line | Frozen p99 1.25 to 1.23%, for an extra send in each visit |
| No such padding on limited lines either | Thin lines' median frozen share rose from 2.8 to 3.3% |
| A second resend when both the NACK and the feedback name a packet | Switch p99 340 to 320 ms, within the spread of the seeds, for 0.8% more bytes |
| On limited lines, strictly the longest-waiting slot first, or doomed frames last | The best looked a tenth better on the five seeds that chose it, and no better on eight others |

Echoing extended reports has Chromium repeat NACKs after a round trip. Beside the resends above, four short runs could not show a gain. It adds no send, so it stays.

## Not solved

Thin lines still freeze 3% of the time. On the 750 kbps line that is mostly keyframes that other viewers asked for, two at once at each change of speaker. On the mobile line
the relay's own queue explains about a quarter, and we take the rest to be repairs that cannot finish within 200 ms. Temporal layers and a playout delay by the line were not built.

## Without the repeated request

Eight other fresh seeds of `ordinary-lines.yaml` in the simulator, at a tenth of the audience, broke no promise. The switch excess p99 had a median of 354 ms and a worst of 1,244,
against 318 and 431 with the repeats. The frozen share's p99 was 0.011. [The second round](thin-and-lossy-lines.md) built a channel that does not lose the request.
