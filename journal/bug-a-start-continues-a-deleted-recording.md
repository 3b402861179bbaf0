# A start beyond a cut continued a deleted recording

During a cut, a caller stopped and deleted the live recording on one side, and then started one on the other. After the heal nothing of it was kept, and the meeting was not being recorded.
[The outside check](twelfth-check.md) saw this once.

**Cause.** The second side has not heard of the stop, and a start while a recording is live keeps its id. The deletion then took all of that id.

**Fix.** A deletion is dated after every start that it knows of. If a start is later still, each holder moves what followed the deletion into a recording whose id all work out alike, and the register is given that id.

**Not chosen.** A new id for every start, or for one with relays unreached, would let a repeated request split a recording.

**Cost.** At the heal one recorder closes before the next opens. In the test that lost three frames. Its picture begins at the first keyframe after the deletion.

**A wrong guess.** The heir's clock sometimes ran ahead, so it was handed the old recorder's, which only made that rarer. A new recorder starts no earlier than its copy's length, and that counted the last window as full.

**Test.** `TestAStartBeyondACutOutlivesAnEarlierDeletion`. `TestADeletionStopsARecordingWhoseStartWasRepeated` is its control.

**Overturned** by the log of decisions: the second side can start nothing, so there is no heir.
