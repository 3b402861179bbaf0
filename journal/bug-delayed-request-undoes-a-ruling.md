# A request that the network delays undid a later ruling

**Found by.** A review of [the fix for woken relays](bug-woken-relay-undoes-a-ruling.md), which wrongly held that only a new field in the protocol could mend it.
A tester of the clients then showed it in 10 of 10 plain cuts of a host's relay, and proposed the fix. A tester of the operator's tools showed it at the API.

**Cause.** A cut holds a request up. Its client gives up, and decides otherwise through another relay. When the cut heals, TCP repeats the request alone, and its hang-up a round trip later.

| Request | Fix | Test |
|---|---|---|
| A host's | The relay sends a WebSocket ping, and acts on the pong, which no client sends after a hang-up. | `TestARulingThatTheNetworkDelaysUndoesNoLaterOne` |
| The same, if the cut holds up the pong | One that takes over 400 ms is asked for again. | `TestAPongThatTheNetworkDelaysUndoesNoLaterRuling`, `TestAHostWithALongRoundTripStillRules` |
| `take_floor` | The same. One that waits 400 ms for its pong keeps its date. | `TestARelayThatIsCutOffTakesNoDelayedClaimToTheFloor`, `TestARelayThatWasNotCutOffTakesNoDelayedClaimToTheFloor`, `TestAClaimThatWaitsForItsPongUndoesNoLaterOne` |
| At the API | The relay waits 100 ms for a hang-up. | `TestARulingWhoseCallerHasHungUpIsNotMade` |

**What failed.** At first `take_floor` was challenged only while its relay was stranded, and for 10 s after. That left out a cut between the client and its relay.

**Cost.** A host's request or a `take_floor` takes one more round trip, or two if that is over 400 ms, and so do the requests behind it. With no majority, a far host's refusal can then come after 3 s.
So each change of speaker by `take_floor` comes later by the speaker's round trip. A change by voice does not.
A client must answer pings, as RFC 6455 says. Each ruling or pin at the API takes 100 ms longer.

**Open.** A request to the API whose hang-up is lost, or over 100 ms behind it. `TestADelayedRulingWhoseHangUpIsLostUndoesNoLaterOne` shows it.
HTTP has no ping, and it is the same, byte for byte, as a request that was just made. Callers would have to send a date.

**Rejected.** Sparing a `take_floor` whose client's media still arrives. A client that changes relay may keep its old media connection for a while, so that does not show that the request is still wanted.

Having the session's cell confirm the session before each ruling. A host could then remove nobody while that cell has no majority.
