# A speaker who joins beyond a cut is live

**Fixed in a meeting with an event.** A relay that is out of touch keeps a new sender backstage, under a mark that no ruling has (`signalling/unconfirmed.go`). Whichever relay she is on takes it away only after a linearizable read of the meeting's decisions, since a path alone would put her on air for the heal's first second. Resumes go on. `TestASpeakerWhoJoinsAnEventBeyondAPartitionIsNeverOnAirInARehearsal` showed it.
The cost is that such a host or speaker sees nothing of the live meeting until the heal. Withholding only her sources would avoid that, but needs a state that no resume token or client has.

**Open with no event,** which the fault model allows. A live meeting is cut in two, and a host on one side goes backstage. A speaker then joins on the other side, with a new session.

Her relay has had the same inputs as if no host had done anything. In that history the meeting is live, and a region that is cut off must go on.
Holding every new speaker backstage during any cut would be safe, but would stop meetings that never rehearse.

Speakers who were live there stay so for the same reason: media goes on in a cut.
So she is live on that side and is told so, and the host's reply names that relay in `unreached`. A speaker who has been backstage carries a mark through failovers and reloads, and stays there.

**Shown by** `TestASpeakerWhoJoinsBeyondACutIsBackstage`.
