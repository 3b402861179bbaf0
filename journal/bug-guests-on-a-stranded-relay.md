# Survivors refused WHIP and WHEP for good, and a cut-off player froze

A tester of WHIP found both. After half of a region lost power, the rest answered 503 for as long as no WebSocket client came. And a player on a relay that was cut off stayed `connected` with no picture.

**Cause.** A stranded relay [learns from its clients](survivors.md) whether there is a better one. A guest can neither be asked to move, nor say that it comes as a last resort.

**Fix.** A guest that keeps calling, three times over 5 s at least, has found nothing better, and is taken. After that the next is taken at once, unless the relay is unfit. A player whose picture has been out of a stranded relay's reach for 2 s is ended.

At first any later call counted. A tester of the fix restarted an encoder that had been served elsewhere meanwhile, and the cut-off relay took it. A pause of 15 s now starts the count afresh.

Two simpler rules were rejected. Taking every guest after 5 s would put an encoder on the lesser side of a real cut. Ending every guest of an unfit relay would end a working meeting on the only survivor.

**Cost.** The first guest on a survivor waits 5 s.

**An encoder** was at first never ended, since nothing there shows that its viewers are alive. It then stayed unseen for a whole partition. It is now ended after the evacuation's 5 s if the relay's clients have left for another, or if the relay is alone and nobody there is in its meeting.
That was a loss for ffmpeg, which notices no end: after a partition of 12 s it sent on into nothing, where the release showed it again. So only an encoder that has answered an ICE check is ended. Sending only the `close_notify` was weighed, but a client that goes by its ICE state would then wait for good.
A lone survivor that only records loses the encoder until its third try.

**Tests.** `TestAStrandedRelayTakesAGuestThatHasFoundNoBetterOne`, `TestAStrandedRelayEndsOnlyThePlayersThatItCannotServe` and `TestAStrandedRelayEndsAnEncoderThatNobodyThereSees`.
