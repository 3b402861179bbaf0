# A start beyond a cut continues a deleted recording

**Open.** During a cut, a caller stops and deletes the live recording on one side, and then starts one on the other. That start is confirmed, with the first side `unreached`. After the heal nothing of it is kept, and the meeting is not being recorded.
[The outside check](twelfth-check.md) saw this once.

**Cause.** The second side has not heard of the stop, and a start while a recording is live keeps its id. The deletion then takes all of that id.

| Option | Drawback |
|---|---|
| Every start draws a new id | A repeated request would split a recording. |
| A start that is newer than its id's deletion draws a new id at the heal | What was recorded until the heal is still lost. |

Neither is built. A caller that names the stop's version in `If-Match` has told the relay enough to draw a new id at once.

**Test.** `TestAStartBeyondACutOutlivesAnEarlierDeletion`.
