# A request that the network delays can undo a later ruling

**Open.** `TestARequestThatTheNetworkDelaysUndoesNoLaterRuling` in `internal/signal/server` shows it.

**Found by.** A review of [the fix for woken relays](bug-woken-relay-undoes-a-ruling.md).

**How it shows.** A proxy or a cut holds up a ruling, a pin or a `take_floor`. Its client gives up, and decides otherwise through another relay or the API.
The request then reaches a relay that never stopped, ahead of its hang-up and of any news that the session has moved. It wins.
So can a request to the API whose caller gave up within a stop of under a second.

**Why it stays.** It is the same, byte for byte, as a request that was just made, which must win.

**Rejected.** Having the session's cell confirm the session before each ruling. A host could then remove nobody while that cell has no majority, and it misses the API, and a client that joined afresh.

**What a fix needs.** A request must say what its sender had seen, or by when it must arrive. That is a new field in the protocol and the API, which every client would have to send. It has not been built.
