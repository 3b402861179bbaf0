# A deleted recording played on, and other faults of the player

**Found by** a tester of the player.

| It showed as | Cause and fix |
|---|---|
| A deletion or a removal went unnoticed while paused or near the end, and Play resumed the buffer | A finished recording's contents were never fetched again, and a refusal only paused. They are now fetched every 10 s. A refusal empties the player, and the offers are listed anew. |
| The live sound came back under the replay | A second press returned at once, and restored the volume. It now does nothing. |
| Space and K failed after a click | The clicked control kept the focus. A pointer now hands it back to Play. |
| "Watch from the start" stayed after the end, and an outage left no offer | The list was fetched once. It is fetched until it is final. |
| Full screen had no Recording sign | It was hidden with the header. |

**Cost.** Each player fetches the contents every 10 s, from its relay's cache. One that reaches no relay plays out its 24 s.

**Tests.** `TestARecordingHasNothingThatWasKeptFromTheAudience`, `TestARecordingPlaysAndSeeks`.
