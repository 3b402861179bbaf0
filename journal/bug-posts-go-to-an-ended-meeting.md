# Beyond a cut, the next meeting's posts went to the ended one

**Found by.** A tester of events.

**Showed.** Somebody with a token of the next meeting joined a region that was cut off from the ending. They read the last meeting's chat. Their acknowledged question left every list at the heal.

**Cause.** The generation came from the relay alone, and nothing moved the records.

**Fix.** A token's later generation picks the list, if it can be an ending's date and some relay is out of reach. `token` and `links` claimed nothing during a cut, since too old a claim voids the token. They now give `least_meeting_generation`, which voids nothing.
For other tokens, each post and each change of rules carries its author's date of entry. Any relay that holds it and knows of an earlier ending carries it to the next meeting, with its state and votes (`activity/carry.go`). Ids and voters stay those of the first generation, so nothing shows or counts twice.

**Rejected.** Having the session write its posts again: its author may have left, or its relay died. Taking a token's claim for the ending itself: a wrong claim would end a meeting.

**What failed.** A tester of the promises found that this fix lost posts if the cut spanned two endings. Relays looked for posts after the last ending, and the export hid those after the first. They now go by the first, and an export hides only what the next meeting has.
A tester of the fixes found that a post showed twice if it was repeated across the cut before it was carried, since an id depends on the generation. Each post now has 6 bytes more, for a hash of its key (`TestAPostThatIsRepeatedAcrossACutAndAnEndingShowsOnce`). Merely not carrying it lost its votes, and raced with the other side. So it is deleted, and its state and votes go to the repeat.
The same tester found that nobody carried in a region of 12, whose replicas of the streams did not keep the meeting's rulings. They now fetch them (`TestAReplicaThatLacksAMeetingsRulingsFetchesThemToCarry`).

**Tests.** `TestAPostFindsItsMeetingThoughTheCutSpansThatOnesEndingToo`, `TestWhatTheNextMeetingPostsBeyondACutEndsUpInItsLists`, `TestAPostBeyondACutFindsItsMeetingThoughItsAuthorAndRelayHaveGone`, `TestATokenThatTellsOfAnEndingOpensNoEarlierList`.

**Cost.** 7 bytes in a post whose token claims no generation. Such a token still sees the old lists until the heal: nothing tells the relay otherwise.
The date would name the author of an anonymous question, so only their relay has it, in memory. If that restarts during the cut, the question stays in the ended meeting's export.
