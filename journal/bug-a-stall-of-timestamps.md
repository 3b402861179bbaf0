# A stall of a sender's timestamps put the recording out of step

**What still happens.** If a sender's timestamps often stall for under 80 ms, its recorded voice can be early until it pauses.

**How it showed.** A WHIP sender's sound paused for 2 s with no gap in its timestamps, as after a phone call. Flashes and beeps at 0, 6, 12, 18 and 24 s were exported with the beeps at 0, 6, 10, 16 and 22, and 2 s of pictures were squeezed to follow them.

**Cause.** A recorder took any lateness under 4 s for delay, and stepped 20 ms in 5 s. The picture took its dates from the sound.

**Fix.** When a stream's lateness rises by over 40 ms, to over 100 ms, its samples wait for up to a second (`internal/recording/capture/leap.go`). A line's backlog catches up, and a queue grows. Lateness that rises in level stairs is of stalls, and the clock steps over each before any sample is dated.
For 10 s after a step, and while no sound comes, a picture keeps its last distance from the voice. The tie from the sender's reports may then be of the other side of the stall, and with a stall under a second it passed for true.

| Not chosen | Why |
|---|---|
| Go by sender reports | They come up to 5 s later, and some senders have none. |
| Step at any leap | The backlog of an outage would be dated late, and then overlap what follows. |
| The picture as a witness | Both may stall, and a voice may have no camera. |

**What failed.** A line whose delay leaps and then stands looks just like a stall. When that delay ended, the clock stepped back, and as much speech was piled on one date, where the release had kept it all. So a voice that has stepped no longer overlaps itself: it catches up in its pauses, and lags its picture until then.

**Repeated stalls.** The first fix watched only leaps of over 100 ms, and made one step for a whole watch. Six stalls of 60 ms left 20 s early, and what came between two close stalls kept its early date.
Jitter can make a queue look like stairs, so the least rise is a trade. These are runs of 100 in which any sound is misdated by over 100 ms, under 40 ms of jitter:

| Least rise | 6 stalls of 60 ms | Of 80 ms | A queue that grows by 20% | By 30% |
|---|---|---|---|---|
| The first fix | 100 | 100 | 0 | 0 |
| 30 ms | 5 | 1 | 14 | 15 |
| **40 ms** | 25 | 0 | 0 | 6 |

Queues are far more common, so 40 ms it is. With pictures counted, 2 of 200 runs of stalls from 80 ms up are wrong (200 before), and 6 of 200 queues (43 before).
A usual lateness that crept up by a tenth of the time took a third of the 20% queues for stalls. It is now the least of the last 100 ms.
To step over any lateness that outlasts 5 s was not chosen: an encoder on TCP can be behind for a minute, and its music would get holes.

**Cost.** Such samples are stored up to a second later.

**Stalls as short as jitter.** Those of 40 ms or less, and some of 60 ms, arrive just as a growing queue does. Only the sender's reports prove them, so the home lists how far a microphone's timestamps have fallen behind their dates.
A recorder steps over as much of that as the stream is really late, for the voice and for its camera (`capture/creep.go`). So a leap in the sender's date moves nothing. What has grown 100 ms late waits 1.2 s for a report.
This is the mean span of sound that is misdated by over 100 ms, in 100 runs with six stalls and a talker who never pauses:

| Reports | Stalls of 20 ms | 40 ms | 60 ms |
|---|---|---|---|
| None, which is as before | 19 s | 21 s | 4.7 s |
| Every 5 s | 0 | 0.03 s | 0.09 s |
| Every second | 0 | 0 | 0.02 s |

With the proof for the voice alone, a camera that had stalled too was 10 s out of step. To deal a step out among the waiting samples by their lateness gained nothing.

**Limit.** Speech cannot wait 5 s to be stored, so it can be early until the next report. With no reports, nothing tells such stalls from a queue. The voice is then early until its first pause after the next review, or else gains 20 ms in 5 s. Nothing is lost.

**Tests.** `TestAStallOfASendersTimestampsPutsNothingOutOfStep` has stalls of 0.16 to 6 s, of either track or both, with and without reports. 47 of its 54 rows failed before. `TestRepeatedStallsAreToldFromAGrowingQueue` and `TestALinesDelayIsNotTakenForAStallOfTimestamps` guard it, with `TestNoSpeechIsPiledUpWhenADelayThatPassedForAStallEnds`. `TestStallsAsShortAsJitterPutNothingOutOfStep` has the short ones.
