# A resume that was given up ended the live connection when a reload moved its session

**Found by.** The outside check of the promises. It came with [the fix for moved sessions](bug-an-earlier-token-revives-a-moved-session.md).

**Showed.** A relay had a live session, and a second resume with the same token, whose hang-up had not come. A relay of the session's cell left the file, and the live client was closed as `superseded`.

**Cause.** A move detaches the former record's holder while that writes its tombstone. The second resume took it for one that had been given up, and displaced it.

**Fix.** A holder that is being forwarded is still a rival. Afterwards the members refuse the second resume, since the tombstone has the live one's epoch. So it is never led to the copy.

**Test.** `TestAResumeThatWasGivenUpDoesNotEndASessionThatMoves`.
