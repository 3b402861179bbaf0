# A newcomer in the first second of an outage is not saved

**Open.** It came with [the fix for earlier tokens](bug-an-earlier-token-beyond-a-cut.md), and `TestNewcomersAreSavedThroughAnOutage` shows it.

**Shows.** Most of a relay's cell goes down, and somebody joins before the relay has seen that. The join gets `no_quorum`. The Go client then begins afresh, and is saved. A browser plays on unsaved, like those who joined a second earlier.

**Cause.** The answer's token already names the cell. Such a session used to move to a stand-in.

**Why it stays.** Beyond a cut, the cell may have the first write, and would give its view to the first token. If it has none, it takes a client's restatement, even after a leave on this side.
So the move gives wrong answers, and this is a refusal. To ask the cell before each answer would narrow the second to a round trip, and delay every join's media by one. That was not built.
