# Beside a download, an office's stages stand and its tiles come late

**Open.** 80 viewers share 40 Mbps with a CUBIC download, and the speaker changes every 2 s. All figures are simulated runs of `open/shared-line-beside-a-download.yaml`.

| Seeds 1 to 72 | At 93fcb809 | With [transient queues](transient-queues.md), and the fix below |
|---|---|---|
| Stage share, mean and range | 0.78, 0.64 to 0.85 | 0.71, 0.61 to 0.81 |
| Runs that break `resume_3s`, and their breaches | 57, 1,938 | 41, 1,405 |
| Runs that break `base_last` | 59 | 29 |
| Runs that break `explicit_refusal` | 0 | 0 |

## A missing notice, fixed

A tile that is a second behind skips to a keyframe. On 3 of the first 12 seeds some did so for 3 s on end with no notice.

**Cause.** Breaks add up to a notice unless the picture plays for 700 ms between two. That time counted from the decision to skip.
But the keyframe then waited for the line, 470 and 680 ms in the traced case. So under half a second of play passed for a whole run, and the count began again.

**Fix.** A break lasts until its keyframe starts to leave, whatever caused it.
The notice also blamed the sender, with `source_stalled`. On a shared line that has room for base layers only, it now says `last_mile_congested`.

**Tests.** `TestATileThatIsLateOnAFullLineGetsANotice` and `TestOnlyAWholeRunAfterItsKeyframeEndsARunOfBreaks`.

## The stage share

We found no one cause, and kept none of these.

| Tried, on seeds 1 to 12 | Stage share | Why not |
|---|---|---|
| Nothing | 0.70 | |
| A floor under the capacity of 0.8 of the pairs' width, not 0.75 | 0.72 | `resume_3s` broke 818 times, not 148. |
| Tiles never skip, and may start from an old keyframe | 0.75 | Skipping is what cured tiles that never caught up. |
| Both | 0.77 | The same, and it is still below the 0.79 of 93fcb809. |

Each skip can ask for a keyframe, which all 80 viewers then get. That is our guess at its cost.
`TestAnOfficesStagesPlayBesideADownload` is expected to fail.

## Late tiles

Tiles stop for over 3 s, with a notice, while the lab does not count the line as full. The scenario's row in `TestOpenBugs` shows that.
In the traced case a tile's keyframe waited 5 s for its turn on the line. No fix for that wait was tried.

Some had no notice, which is fixed. A packet now and then passed for play, however old its frame. And a tile that was let back was called whole before any of it had left.
A slot that has had only stale frames for 1.8 s now gets `last_mile_congested`, and the notice of a shed slot stands until a timely frame has left.
Of seeds 25 to 60, four had such a tile before, and none after. Counting only finished frames missed the keyframe that trickles.
