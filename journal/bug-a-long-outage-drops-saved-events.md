# After a long power cut, saved webhook events were given up at the first failure

**Found by.** A tester of the fix that saves the webhook book.

**Showed.** All relays were off for 20 minutes, and the receiver came back 5 s after them. It never got `meeting.ended`.

**Cause.** The 15 minutes were counted from the event's date, whether or not any relay had tried to send it.

**Fix.** An event is given up only if this relay's tries have also been failing for 15 minutes, by its monotonic clock. A minute with no failure begins that count again.

**Test.** `TestTimeWithNoTriesDoesNotCountTowardsGivingUp`.

**Cost.** Each new reporter begins the count again, so an event that the receiver can never take holds up the rest for longer.

**What a tester of this fix found.** A success did not end a run of failures. Behind a long backlog, a receiver that failed every third try lost each old event at its first failure.
It ends one now (`TestAnOldEventIsTriedAgainWhileOthersGetThrough`).
