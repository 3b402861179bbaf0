# At a heal, a former connection moved a session away from its latest token

**Found by.** A tester of fixes, in one of 188 sessions that changed relay during cuts.

**Showed.** Beyond a cut from its cell, a client resumed on one relay and left that connection open. It resumed on another, and hung up after 0.2 s.
14 s after the heal, its latest token alone got `no_quorum`.

**Cause.** The second connection was too short to tell anybody that it had superseded the first. At the heal, the cell's answers reached the first one's relay up to half a second before that counted the cell as present.
In between it took the record over, and then copied it as one whose cell was gone. The way to such a copy serves only a client that restates its view.

**Fix.** [No session is copied from a cell that is only absent.](bug-an-earlier-token-beyond-a-cut.md)

**Test.** `TestAFormerConnectionCostsTheLatestTokenNothingAtAHeal` tries 20 instants for the heal, of which 6 failed before. That is why the tester's short case did not repeat it.
The cause was reproduced on virtual time, and fits the tester's trace of messages.
