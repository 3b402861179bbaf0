# A continued session dropped its hand

**Found by.** A tester of the core.

**Showed.** A Go client raised its hand and closed. Another continued the session with `Config.Resume`, and the host had no hands.

**Cause.** Each join says whether the hand is up. The second client could not know, and so said that it was down.

**Fix.** Until it sets the hand itself, such a client joins with `keeps_hand`, and the relay goes by the hand in the resume token. A relay of an earlier release ignores that, and lowers it.

**Cost.** One field of `join`.

**Tests.** `TestAContinuedSessionKeepsItsHandUntilItsClientSetsIt` and `TestAResumeCanLeaveItsHandAsItIs`.
