# `caption` dropped a rush of lines, and exited at a long one or an expired session

**Found by** a tester of the connectors, from reading. Tests then showed each.

**Cause.** A caption that was `rate_limited` was only logged. The scanner of lines had its default limit of 64 KiB. Any end of the client ended the command, though `ended` only says that the session has expired.

**Fix.** It posts such a caption again, takes a line of any length, and begins another session.

**Tests.** `TestARushOfLinesLosesNoneAndALongOneEndsNothing` and `TestACaptionerWhoseSessionHasEndedBeginsAnother`.
