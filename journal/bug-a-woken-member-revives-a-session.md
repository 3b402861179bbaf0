# A relay that woke from a long pause brought back a session that had left

**Found by.** A review of the fixes for [long outages](bug-sessions-end-after-a-long-outage.md) and [reloads](bug-a-reload-expires-sessions.md).

**Showed.** The session left during the pause, and the others forgot it. The woken relay took its leap in age for a skip, so its old copy stayed live.

| Cause | Fix | Test |
|---|---|---|
| It read answers from before the pause, and took its cell to be running and to have stood still with it. | An answer shows that its sender ran when the request was sent. | `TestAnswersFromBeforeAPauseReviveNoSession` |
| Time that it had stood still in an earlier outage explained any later leap. | That counts only at the first packet of each fellow since. | `TestAnEarlierOutageLetsNoSuspendedRelayReviveASession` |

**Cost.** A member counts as in reach for one round trip less, and a quiet one is pinged a little sooner.
