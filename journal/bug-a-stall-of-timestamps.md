# A stall of a sender's timestamps put the recording out of step

**How it showed.** A WHIP sender's sound paused for 2 s with no gap in its timestamps, as after a phone call. Flashes and beeps at 0, 6, 12, 18 and 24 s were exported with the beeps at 0, 6, 10, 16 and 22, and 2 s of pictures were squeezed to follow them.

**Cause.** A recorder took any lateness under 4 s for delay, and stepped 20 ms in 5 s. The picture took its dates from the sound.

**Fix.** When a stream's lateness leaps by over 100 ms, its samples wait for up to a second (`internal/recording/capture/leap.go`). A line's backlog catches up, and a queue grows. Lateness that does neither is a stall, and the clock steps over it before any sample is dated.
For 10 s after a step, and while no sound comes, a picture keeps its last distance from the voice. The tie from the sender's reports may then be of the other side of the stall, and with a stall under a second it passed for true.

| Not chosen | Why |
|---|---|
| Go by sender reports | They come up to 5 s later, and some senders have none. |
| Step at any leap | The backlog of an outage would be dated late, and then overlap what follows. |
| The picture as a witness | Both may stall, and a voice may have no camera. |

**What failed.** A line whose delay leaps and then stands looks just like a stall. When that delay ended, the clock stepped back, and as much speech was piled on one date, where the release had kept it all. So a voice that has stepped no longer overlaps itself: it catches up in its pauses, and lags its picture until then.

**Cost.** Such samples are stored up to a second later.

**Open.** What comes between two stalls within a second keeps its early date. Stalls of under 100 ms look like jitter, and are left to the small steps, so six of 60 ms left sound and picture early for the test's remaining 20 s. Nothing is lost. `TestManyShortStallsPutNothingOutOfStep` is marked.

**Tests.** `TestAStallOfASendersTimestampsPutsNothingOutOfStep` has stalls of 0.16 to 6 s, of either track or both, with and without reports. 47 of its 54 rows failed before. `TestALinesDelayIsNotTakenForAStallOfTimestamps` guards it, with `TestNoSpeechIsPiledUpWhenADelayThatPassedForAStallEnds`.
