# A browser that ended the meeting in a failover left before the reply

**Found by.** The browser tests, after the fix for [a cut path](bug-a-cut-path-can-take-over-3-s.md), which caused it.

**Seen.** The call rejected with `meeting_ended`, 20 times of 20, so the host did not learn which relays lacked the ending.

**Cause.** The next relay stops the host's media at the ending, before it has connected. The library took its unanswered ICE checks for a cut path, and left for a relay that refused it.

**Fix.** A handshake is not cut while a leave or an ending awaits its reply, as a connection was not, and as in the Go client.

**Test.** `TestAHostWhoEndsTheMeetingInAFailoverLearnsWhichRelaysLackThat`.
