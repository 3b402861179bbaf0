# A speaker who joins beyond a cut is live

**Fixed in a meeting with an event.** A relay that is out of touch withholds a new sender's sources and seat, under a mark in her resume token (`signalling/unconfirmed.go`). Whichever relay she is on takes it away only after a linearizable read of the meeting's decisions, since a path alone would put her on air for the heal's first second. Resumes go on. `TestASpeakerWhoJoinsAnEventBeyondAPartitionIsNeverOnAirInARehearsal` showed it.
At first she was kept backstage. She then saw nothing of the live meeting, and her captions and posts went to the crew alone. Now she is told that every kind is muted, which every client already understands.

**Open with no event,** which the fault model allows. A live meeting is cut in two, and a host on one side goes backstage. A speaker then joins on the other side, with a new session.

Her relay has had the same inputs as if no host had done anything. In that history the meeting is live, and a region that is cut off must go on.
Holding every new speaker backstage during any cut would be safe, but would stop meetings that never rehearse.

Speakers who were live there stay so for the same reason: media goes on in a cut.
So she is live on that side and is told so, and the host's reply names that relay in `unreached`. A speaker who has been backstage carries a mark through failovers and reloads, and stays there.

**Shown by** `TestASpeakerWhoJoinsBeyondACutIsBackstage`.
