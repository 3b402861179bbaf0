# A viewer that moved behind a lagging trunk lost its list, and was told late

**Found by.** An outside check of the last release saw a freeze of 5.7 s with a late notice, with both of a region's trunks 2 s behind. The simulator's sweep showed the rest.

| How it showed | Cause | Fix |
|---|---|---|
| A picture stood for 3 s with no notice. | Each relay counted its 1.8 s from the client's arrival, so every move started the wait again. | A slot that has had nothing since a move is told after 500 ms, unless its last relay still plays it. |
| Live sources left the list and came back. The client dropped them from its view meanwhile, and waited one more round trip. | The relay gave their homes 2.5 s to answer, across a round trip of 4 s. | It waits for two round trips to the farthest region and 1.25 s, if that is longer. |
| A source that had ended was listed again (lag seed 227). | The list had left it out. Its home's answer, given before its end, came afterwards. | A source that was left out needs an answer to a later question. |
| A picture that had stood before the move still passed 3 s unannounced, above all while the view was being fetched across the lag. | The next relay could not know. | The Go client's join says how long each has stood, in `stood_ms`. The relay gives the notice when it is due, with or without a view. The browser library's own notice already counts across moves. |

**Tests.** `moved_test.go` and `stood_test.go` in `internal/edge`, `TestAPictureThatStoodBeforeAMoveHasANoticeInTime`, and `TestATapIsToldTheRoundTripOfALaggingTrunk`. Of lag seeds 1 to 400, those with a missing notice fell from 25 to 7.

**What stays.** The freeze itself: a stream that the new relay lacks takes a round trip to come, which is 4 s there.

**A follower's stage.** On lag seeds 64 and 541 it still had no notice. The new relay followed a speaker whom it could not yet name to the client, so the picture that the client said was standing had no slot.
Such a picture is now told of too. `TestASpeakerWhomAMovedClientHasNotHeardOfHasANoticeInTime` and `TestAStandingStageHasItsNoticeThoughTheRelayFollowsAnother` show it.

**Cost.** One optional field in a join, which earlier relays ignore. After a failover, a slot that waits over 500 ms for its keyframe gets two more messages. While a trunk lags, or has just flapped, a source that ended during a move stays in the client's list for some seconds more.
