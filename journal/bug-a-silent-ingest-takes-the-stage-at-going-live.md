# On going live, a silent `ingest` could take the stage for good

**Found by** a tester of the clients. A side camera took the stage from a WHIP studio in 6 of 30 intervals on 442cbcd2.

**Cause.** In a new room nobody has the floor until its holder has followed. `ingest` asked for a free floor at once, and its claim was the newer.

**Fix.** It waits until the floor has been free for 0.7 s, as an encoder's home does. A holder counts from when it is named, which can be half a second before it is listed.

**Cost.** A silent feed follows one that has left 0.7 s later. A holder that takes longer to follow can still lose the floor.

**Test.** `TestASilentFeedLeavesASpeakerTheFloorOnGoingLive`.
