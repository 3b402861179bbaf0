# The last backstage sound on a long line went live

**Found by** a review of this journal: [the backstage](a-backstage.md) admitted that its check "errs by the line's least delay".

**Cause.** The home tells a browser's backstage packets by how late they are against the quickest. On a line that is always slow, none is late. With 400 ms each way, it forwarded 400 ms from before its own move, and 400 ms more from before the speaker could know.

**Fix.** The page joins with `confirms_live`. On going live its camera and sound stay withheld until it has answered a `sequence`, as the Go client's do. It can state no numbers, so the home takes its bound by timestamps from the answer's arrival.
The answer comes over the same line, so the delay cancels out. Packets that a stall holds up behind the answer are still told by their lateness.

A new connection, as for a screen, would be exact, but takes the whole second that going live has. `sequence_messages` would cost a round trip at each of the person's own unmutes.

**What is left** is the time from capture to the network, some tens of milliseconds before the page hears that it is live. An older page is not asked. A WHIP encoder cannot be, so [its sound waits 0.3 s](bug-a-muted-packet-comes-late.md#an-encoders-voice).

**Cost.** A browser goes live one round trip later. So does its first unmute afterwards, if it was muted then: that `publish` may have been sent backstage. The first version missed this, and a tester heard 540 ms.

**Test.** `TestWhatALongLineCarriesAtGoingLiveStaysBackstage` and `TestAMicrophoneThatIsPublishedAcrossGoingLiveWaitsToo`. With Chromium on such a line, a tester heard 820 ms of the rehearsal before, and 20 ms after.
