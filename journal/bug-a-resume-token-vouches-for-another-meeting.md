# An expired token was honoured beside another meeting's resume token

**Found by.** A tester of the core. `ice_servers` gave the other meeting's title and TURN credentials.

**Cause.** The seal names the subject and role, and only a join checked the meeting.

**Fix.** Every request that shows an expired token has its resume token checked for meeting and holder.

**Test.** `TestAResumeTokenStandsInForNoExpiredTokenOfAnotherMeeting`.
