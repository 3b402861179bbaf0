# A relay's short pause is added to the stay of somebody who hangs up during it

**Open.** No fix was tried.

**Found by.** A tester of the promises.

**Shows.** A relay was paused for 7 s as clients with no picture hung up. A stay of 5.6 s was reported as 12.3 s. Pauses of 12 and 25 s added nothing.

**Cause.** Such a client sends only every 5 s, so it counts as unheard after 7 s. Until then its stay ends when the relay reads the hang-up.
To end every stay at its last packet would take up to 5 s from those that no pause has touched. The relay would have to know that the hang-up had waited.

**Test.** `TestALeaveThatIsHeldUpAddsNothingToAVisitWithNoPicture`, in which the leave is late and nothing is paused.
