# A token that was issued as soon as an ending returned was void

**Found by.** A tester of the promises, in 10 tries of 10.

**Showed.** An application ended a meeting, waited for the reply, and made the next meeting's links. They were refused as `meeting_ended`.

**Cause.** An ending is dated in milliseconds, and returned at that date. A token's `iat` is rounded down to a second, which put it before the ending. The test slept to the next second, and so hid this.

**Fix.** The API's reply, and a host's `wait_ms`, last until the next whole second. An earlier date would instead spare tokens from a clock that is ahead.

**Test.** `TestAnEndingVoidsATokenThatNoRelayWasShown` and `TestAHostsEndingVoidsAnUnseenTokenFromAClockThatIsFarAhead`, without that sleep.

**Cost.** An ending takes up to a second longer. A client without `waits` must have its reply in 3 s, so it still has to let the second pass.

## On busy cores, a host's wait ended too soon

**Found by.** A tester of this fix, in 1 try of 240 and two random runs. `EndMeeting` returned 5 to 30 ms early.

**Cause.** `wait_ms` counted from the start of signalling's turn. The ending is dated when the store takes it up, which is later.

**Fix.** The store says when that was.

**Test.** `TestAHostsWaitCountsFromWhenItsEndingWasDated`.
