# An ended source is listed again, after its sender moved and left

**Found by.** The review of the release at cb3363e.

**How it showed.** In two ways.

1. A sender's first relay was paused, and announced the end of its first incarnation when it woke. That overtook the entry from its second relay, behind a lagging trunk. The viewer was told `gone`, and then of the source, whose sender had left by then.
2. A sender moved across a cut and left, but its old connection stayed open. Viewers who had seen the end moved to the old relay's side. That relay vouched for the source on a keepalive.

**Fix.**

1. A source that has gone and comes back from another home is announced only when that home has vouched for it since. It is done in the cascade, once for all of a relay's clients.
   The same home's own news is in order, so an unmute does not wait.
2. A home vouches on fresh media from the sender, who sends to one relay at a time. Any packet will do only for a screen, which may rest, or an encoder.

**Tests.** `TestASourceThatHasEndedIsNotListedAgain` in the simulator, `return_test.go` in `internal/backbone/cascade`, and `TestOnlyMediaShowsThatASenderIsStillHereUnlessItMayRest` in `internal/edge`.

**Cost.** Such a source is listed a round trip later. The second fix hid a resting camera from a client that had moved, which [has been mended](bug-resting-camera-leaves-the-list.md).

**Not done.** Hiding what a join names as `gone`. A source that expired or was withheld comes back under its id, and a resting screen could never prove that.
Instead a join says [in which incarnation it ended](bug-resting-camera-leaves-the-list.md#a-silent-sender-was-listed-again).
