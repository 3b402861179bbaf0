# Two meetings that ended in one cut shared their lists for good

**Found by** a tester of the promises.

**Showed.** A meeting was ended on one side of a cut. People of the next posted on the other side, and that meeting was ended too. The first one's export then had the questions of both.

**Cause.** The ledger kept only the last ending. [Carrying](bug-posts-go-to-an-ended-meeting.md) took that for the next meeting's start, so no post counted as late.

**Fix.** An ending that does not reach every relay leaves a ruling of its own, on `Missed`, which no later ending replaces. Carrying goes by the first of those. Earlier releases keep the ruling and pass it on.

**Not chosen.** An empty record in the next generation would list a meeting that never was. Comparing the two endings at the heal does nothing if one side has made both.

**What failed.** A tester had an ending fail on a lone relay, and repeated it elsewhere. What was posted in between became a meeting of its own, or went to the next. An ending now counts only if it was acknowledged, and no later one is known to repeat it (`TestAnEndingThatIsRepeatedElsewhereDoesNotSplitItsMeeting`). That was not enough if the ruling on `Missed` came before its ending, so it is now a whole copy (`TestARepeatedEndingBeginsNoMeetingInWhicheverOrderTheNewsComes`).
Two acknowledged endings with no `If-Match` are two meetings' endings.

**Test.** `TestMeetingsThatEndInOneCutKeepTheirOwnLists`.

**Cost.** About 50 bytes for 90 days, for each ending while a relay is away.
