# A recording was ready without what lost recorders beyond a cut had

**Found by** the author of [what a copy seeks](what-a-copy-seeks.md). Somebody spoke beyond a cut, and both recorders there lost their disks before the heal. The recording was `ready` with only what the other side saw, though a third relay there had survived.

**Cause.** Each side covers its own windows. Only holders told each other of their samples.

**Fix.** While it may be cut off, a recorder leaves traces in the ledger, which each relay on its side keeps. A trace is one run of samples, and stands for 2 s, then 4 s, and so on up to a minute. A copy that lacks the run seeks it in all those windows.

**Not chosen.** A trace for each piece, which would be 90 lasting rulings a minute. And a note of the copy's existence, which cannot tell later whether its samples were taken.

**Cost.** While two relays are away, about one lasting ruling a minute from each recorder. `missing` can name up to a minute too much. [If every disk there is lost](bug-a-loss-beyond-a-cut-is-not-named.md), so are the traces.

**Test.** `TestWhatLostRecordersBeyondACutHadIsNamedIfAnotherRelayThereSurvives`.
