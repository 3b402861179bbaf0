# `caption` exited 0 with a token of an ended meeting

**Found by** a tester of the clients. A dry run's token was used again on the day. There were no captions, and no word.

**Cause.** `meeting_ended` was taken for a normal end, also as the answer to the first join.

**Fix.** That is an error now. It costs nothing.

**Test.** `TestCaptionFailsWithATokenOfAnEndedMeeting`.
