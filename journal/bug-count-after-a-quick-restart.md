# The head count was wrong for 20 s after a quick restart

**Found by.** A tester of the fix for [a restarted relay's dead sources](bug-restarted-home-keeps-dead-sources.md).

**Showed.** A relay with four of six clients was killed, and started within 0.1 s. Its region was told 10 for 18 s, and the other 1 for 4 s.

**Cause.** A count was set aside only if a look found its home out of reach, and the absence fell between two looks. The dead process's tally also kept the others from writing one.

**Fix.** The question about a home's start now covers its counts too. Older ones are passed on as lost, and set aside.

**Test.** `TestAQuickRestartLeavesTheHeadCountRight`.

**Cost.** A home with clients but no source is now asked too, when the link towards it changes. A relay of the last release neither answers nor sets a lost count aside, and miscounts as before.
