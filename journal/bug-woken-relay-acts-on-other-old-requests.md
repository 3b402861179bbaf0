# A woken relay still acted on some old requests

**Found by.** A review of [the fix for hosts' requests](bug-woken-relay-undoes-a-ruling.md), whose author had named the second and third.

| Showed | Fix | Test |
|---|---|---|
| A request to the API waited in a paused relay, and undid a later removal. | For a second after a stop of a second, rulings and pins get 503. So does a pin that another relay passes on. | `TestAWokenRelayDoesNotUndoARemovalWithAnOldRequestToTheAPI` |
| A `take_floor` took effect late if its hang-up was lost. | The relay hangs up, as for a host's request. | `TestAWokenRelayTakesNoOldClaimToTheFloor` |
| A stop between the check and the dating gave a ruling a late date. | The store checks again under its lock, and dates the ruling by the instant of that check. | `TestARulingThatIsHeldUpPastItsTimeIsNotMade`, `TestAStopDoesNotMoveTheDateOfAnInstant` |
| The same stop gave a claim or a pin a late date. | It carries the instant at which it was read. After 400 ms it is dated by that, and beats nothing newer. | `TestARequestThatWaitedInsideARelayUndoesNoLaterClaimOrPin` |

**Rejected.** Dating a `take_floor` that waited in the socket by the start of the stop. It would be acknowledged, and could lose to an earlier claim.

**Cost.** A speaker who asks for the floor during a stop of 400 ms reconnects. A caller of the API must repeat a request that gets 503.
