# A recording "lost 116 sounds that it had"

**Found by** a tester of the promises, once, with `tools/recorder`. It is no loss.

**What happened,** by the run's record:

| Time | Event |
|---|---|
| 64.4 s | One recorder is cut off. |
| 68.4 s | The stop goes to that relay, which applies it and answers 503. |
| 71.1 s | The stop is repeated on another relay. |
| 72.5 s | The recording is read, with sound up to 71.2 s. |
| 74.0 s | The cut heals. |
| 119.4 s | It is read again, with sound up to 68.9 s. |

All 116 sounds, and 69 pictures, are from after the first stop. A recording ends at the earliest stop after its last start, and has nothing from after that. The manual now says so.

The check counts any sound that an earlier reading had. It has not been changed, so it reports this case again.

**Closed** by the log of decisions: a relay that is cut off refuses the stop.

**Tests.** `TestAStopBeyondACutTakesBackNoSoundThatAReaderWasGiven` and `TestARecordingGoesOnAfterAStopThatACutOffRecorderRefused`.
