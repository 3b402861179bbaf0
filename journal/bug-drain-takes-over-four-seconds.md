# A drain took up to 5.6 s

**Found by.** The independent check.

**Showed** when one client did not move: 4.5 s, or 5.6 s if it was not reading either. The manual promises 4 s.

**Cause.** The relay waited 4 s for clients, then 1 s for a socket to take its last messages, and then 0.5 s for the claims of visits.

**Fix.** It waits 2.5 s for clients, and 0.2 s for last messages. With 3 s the whole took 3.92 s on an idle relay.

**What that left.** The independent check later saw 4.5 s, and a tester traced it. A host ended the meeting late in the drain, and the relay [waited 2 s for that reply](bug-a-drain-loses-the-reply-to-an-ending.md).
It now waits for replies only until 2.9 s into the drain. A host whose request is cut off so learns the outcome at its next relay, as after a crash.

**Tests.** `TestADrainEndsInTimeThoughAClientIsFrozen` and `TestADrainEndsInTimeThoughAHostEndsTheMeetingLateInIt`.

**Cost.** A client that needs over 2.5 s to move is cut off, and fails over as after a crash. A log that is blocked, or a webhook's receiver that hangs, still holds the exit up, since records would be lost.
