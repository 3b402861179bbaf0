# An ended source is listed again to a client that sends no `gone_in`

Mended behind a trunk that lags. Open across a cut.

**Found by.** A tester of the core promises: 9 breaches in 5 of 7 runs, behind trunks that lag by 2 s.

**Seen.** A sender goes silent, leaves its connection open, resumes in another region and leaves. A client that saw the end moves to the first region, and is told of the source again.
It names the source in `gone`, but not its incarnation, as the clients of both releases do.

**Cause.** The first home has not heard of the resume, and [vouches for its silent sender](bug-resting-camera-leaves-the-list.md). Only `gone_in` showed that word to be out of date.

**Fix.** For such an id, a home's word counts only if it was asked for a round trip to the farthest region after the move. The end was on its way before the move, so by then it has come.
`sources` now names the first incarnation too, so that a client which gives it back never waits.

**Tests.** `TestAnEndWithNoIncarnationWaitsForItsNewsToCrossALaggingTrunk` and `TestAnEndInTheFirstIncarnationNamesIt`.
On twelve real relays, a run aimed at it had 24 breaches before and none after. The tester's own scenario had one in four runs before, and none in four after.

**Cost.** If a source that such a client saw end is back, it and the client's `full` list come that round trip later, and up to 0.7 s more.

## Across a cut: open

No news crosses a cut, and a lag that has only just begun is not yet measured. It takes a screen, or a session whose majority is on the first home's side.

**Why no fix is left.** The relay sees the same when the sender only rests, and the client saw its source expire in the cut: the same join, and a silent sender that answers. That source is live and must be listed.
Waiting for media would hide it, which was [a bug too](bug-resting-camera-leaves-the-list.md). Only the client knows which it saw, and `gone_in` is how it says so.

**Test.** `TestAnEndWithNoIncarnationHoldsAcrossACut`, expected to fail.
