# A pin was lost with the host's relay, or falsely refused by the next

**Found by.** A tester of the clients, with Chromium and real relays.

| How it showed | Cause | Fix |
|---|---|---|
| A pin or unpin was acknowledged, and lost if the relay died within 100 ms. | The relay answered before its cascade had the pin, which then waited for a heartbeat on each hop. | A new pin leaves at once. The answer waits until a neighbour's link has confirmed it, and is `no_quorum` after 900 ms. The operators' API waits too. |
| A sibling, found by reading: a meeting that was all on one relay lost its pin at any crash. | Only relays with clients in the meeting heard of it. | A relay's count goes to its whole region once it has a pin. |
| A pin that was repeated on the next relay got `bad_request`, for a live camera. | That relay had yet to hear of the source. | A moved client's pin waits for the source, or for its full list. After 2 s it gets `no_quorum`. Later pins wait behind it. |

**Tests.** `pin_test.go` in `internal/backbone/cascade` and in `internal/edge`.

**What stays.** A meeting that is all on the only relay of its region has nobody to give the pin to. `TestAPinOutlivesTheOnlyRelayOfItsMeetingAndRegion` shows it.
A fix would have another region hold the pin of a meeting that it does not serve, and has not been tried.

**Cost.** The answer takes a round trip to the nearest neighbour and 10 ms more. In a meeting that has had a pin, each relay's count goes to its whole region, every 2 to 6 s.
