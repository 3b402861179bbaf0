# A request that the network delays undid a later ruling

**Found by.** A review of [the fix for woken relays](bug-woken-relay-undoes-a-ruling.md), which wrongly held that only a new field in the protocol could mend it.
A tester of the clients then showed it in 10 of 10 plain cuts of a host's relay, and proposed the fix. A tester of the operator's tools showed it at the API.

**Cause.** A cut holds a request up. Its client gives up, and decides otherwise through another relay. When the cut heals, TCP repeats the request alone, and its hang-up a round trip later.

| Request | Fix | Test |
|---|---|---|
| A host's | The relay sends a WebSocket ping, and acts on the pong, which no client sends after a hang-up. | `TestARulingThatTheNetworkDelaysUndoesNoLaterOne` |
| The same, if the cut holds up the pong | One that takes over 400 ms is asked for again. | `TestAPongThatTheNetworkDelaysUndoesNoLaterRuling`, `TestAHostWithALongRoundTripStillRules` |
| `take_floor` | The same, while the relay is stranded and for 10 s after. | `TestARelayThatIsCutOffTakesNoDelayedClaimToTheFloor` |
| At the API | The relay waits 100 ms for a hang-up. | `TestARulingWhoseCallerHasHungUpIsNotMade` |

**Cost.** A host's request takes one more round trip, or two if that is over 400 ms, and so do the requests behind it. With no majority, a far host's refusal can then come after 3 s.
A client must answer pings, as RFC 6455 says. Each ruling or pin at the API takes 100 ms longer.

**Open.**

- A `take_floor` that is held up in front of a relay which was not stranded. `TestARelayThatWasNotCutOffTakesNoDelayedClaimToTheFloor` shows it.
  Challenging every one would mend it, and add the speaker's round trip to every change of speaker. That was not done, since the next claim puts the floor right.
- A request to the API whose hang-up is lost, or over 100 ms behind it. `TestADelayedRulingWhoseHangUpIsLostUndoesNoLaterOne` shows it.
  HTTP has no ping, and it is the same, byte for byte, as a request that was just made. Callers would have to send a date.

**Rejected.** Having the session's cell confirm the session before each ruling. A host could then remove nobody while that cell has no majority.
