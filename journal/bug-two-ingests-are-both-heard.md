A level cannot tell a programme from a dead input, and every change between two feeds that are not in step skips or repeats words.

**Fix.** No sound decides. A subject's feeds have ranks: the earliest first, and one with `--backup` last. Each home holds back its feed's sound and claims while one of a lower rank works (`internal/edge/publish/standby.go`). Listeners, recorders and players need no rule.
A rank comes from the date of the feed's first listing, and stays through mutes, rooms and relays. The dates of the sources themselves would not do: an unmute gives new ones, in any order.

| Not chosen | Why |
|---|---|
| Refuse the second feed | Its encoder calls until the first fails, which is standing by, but slower. And two that start beyond a partition still need an order. |
| The later wins, as with WHIP | A slate that is started in the programme would take over. |
| The rule at each listener | A programme's pause would let the backup's tone through. |
| `ingest` stands by on its own | It would have to watch the other feed, and a spotlight would still hold a hung one. |

**Cost.** A slate that began first and has no `--backup` stays on air, and the other feed's log says so. The test that wanted both heard then now names the backup. Two programmes need two subjects.

**Tests.** `TestOfTwoFeedsOfOneSubjectOnlyOneIsHeard`, `TestAStudioIsHeardThoughItsBackupHasALoudTone`, and `TestABackupIsOnAirOnlyWhileTheMainFeedFails`.
