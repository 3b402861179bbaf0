# A speaker who joins beyond a cut is live

**Open, and it cannot be known.** A live meeting is cut in two, and a host on one side goes backstage. A speaker then joins on the other side, with a new session.

Her relay has had the same inputs as if no host had done anything. In that history the meeting is live, and a region that is cut off must go on.
Holding every new speaker backstage during any cut would be safe, but would stop meetings that never rehearse.

Speakers who were live there stay so for the same reason: media goes on in a cut.
So she is live on that side and is told so, and the host's reply names that relay in `unreached`. A speaker who has been backstage carries a mark through failovers and reloads, and stays there.

**Shown by** `TestASpeakerWhoJoinsBeyondACutIsBackstage`.
