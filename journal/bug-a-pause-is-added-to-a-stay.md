# A relay's short pause was added to the stay of somebody who hung up during it

**Found by.** A tester of the promises.

**Showed.** A relay was paused for 7 s as clients with no picture hung up. A stay of 5.6 s was reported as 12.3 s. Pauses of 12 and 25 s added nothing.

**Cause.** Such a client sends only every 5 s, so it counts as unheard after 7 s. Until then its stay ended when the relay read the hang-up.

**Fix.** The relay notices when it has not run for a second. A connection that closes within a second of its waking ends where the pause began, when its client was last heard.

**Test.** `TestAPauseIsAddedOnlyToAStayThatOutlastsIt`. On real relays, 14 of 120 stays were too long, and now none is.

**Cost.** Four wakes a second. Somebody who sits out a whole pause, and leaves just as it ends, is not counted for it.

## A hang-up that the network holds up

**A limit,** and no fix is possible. If the line holds a hang-up back, and the client was heard within 7 s, the relay sees what it would see of a client that has stayed until then.
To end every stay at its last packet would take up to 5 s from all those that no fault has touched.

**Shown by** `TestALeaveThatIsHeldUpAddsAtMost7SecondsToAVisitWithNoPicture`.

**Closed.** What is left lies outside what [the fault model](../docs/promises.md#the-fault-model) assumes of time. Its test is no longer marked, and checks what the manual says.
