# A sender that resumed twice with one token was neither seen nor heard

**Found by.** A tester of the core promises, with the Go client and real relays.

**Showed** when a program restarted twice from one saved token. The second join was acknowledged, and 7 of 8 senders then had layers or sound that nobody got.

**Cause.** An incarnation is the token's counter and one, so both connections had the same. Relays took the second's packets for old ones wherever its sequence numbers were lower.

**Fix.** A resumed sender saves the incarnation in which it sends. A resume that finds its own there is closed with `timed_out`. It has the next token by then, so its client resumes again by itself, in a new incarnation.

**Ruled out.** Doing that whenever two resumes have one token: most are a failover's abandoned tries, which sent nothing.
And going by the directory: a relay that is new to the meeting may publish before it has the old entry.

**What failed.** Saving it with the resume. In a pair with one relay down, that refused resumes which had needed no write (plain seeds 27, 29 and 166).

**Limit.** It rests on the session's cell, so with no majority it waits for one.

**Test.** `TestASenderThatResumesTwiceWithOneTokenIsSeenInANewIncarnation`.

**Cost.** One more save at each resume of a sender, and a trailing field in the saved state, which earlier releases ignore. A token that has been used twice so is refused as `superseded` the third time.
