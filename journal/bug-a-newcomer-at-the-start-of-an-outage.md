# A newcomer in the first second of an outage was not saved

**Open** for clients that take no new session: `TestNewcomersThatTakeNoNewSessionAreSavedThroughAnOutage`.

**Found by.** `TestNewcomersAreSavedThroughAnOutage`, which failed after [the fix for earlier tokens](bug-an-earlier-token-beyond-a-cut.md).

**Showed.** Most of a relay's cell went down, and somebody joined before the relay had seen that. The join got `no_quorum`. The Go client then dialled again and began afresh. A browser played on unsaved.

**Cause.** The answer's token already named the cell. Beyond a cut that cell may have the first write, so the session cannot move.

**Fix.** The client [takes a new session](bug-a-dead-cell-refuses-every-change.md). One that has had nothing acknowledged gets it as soon as its relay has a stand-in, so the join itself is acknowledged.

**Test.** The same, whose clients now take new sessions. `TestNewcomersAreSavedOnceAnOutageIsSeen` has clients that do not: they are still refused in that second, and can join again.
