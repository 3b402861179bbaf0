# A relay that heard of an ending late let an earlier token stay

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Showed** on a relay that was cut off, with an issuer's clock 4 s ahead, once somebody had shown it a token of the next meeting.

**Cause.** It remembered [only the newest token](bug-ending-misses-a-token-dated-ahead.md), which had not come before the ending.

**Fix.** It remembers each token that was the newest, for an hour. That costs a busy meeting at most one small record a second.

**Test.** `TestAnEndingThatIsHeardLateVoidsATokenThoughALaterOneWasShown`.
