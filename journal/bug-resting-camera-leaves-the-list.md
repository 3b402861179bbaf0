# A viewer that had moved lost a resting camera, and was told that nobody has the floor

**Found by.** A tester of the fix for [an ended source that was listed again](bug-ended-source-listed-again.md).

**Cause.** That fix let only media vouch for a camera or a microphone. A sender that was wholly silent was never vouched for, so a moved client's list left it out.

**Fix.** When a silent sender is asked after, its next packet of any kind makes its relay recall the session. If a majority confirms that this relay still holds it, the sender has neither resumed elsewhere nor left, and its home answers.

**What would not do.** A fresh round trip to the sender, by ping, ICE or RTCP. A connection that its sender has left but not closed answers all of those, and that was the first bug.

**Tests.** `TestASilentCameraIsVouchedForOnceItsSessionIsConfirmed` and `TestASilentSenderIsConfirmedOnlyByItsSessionsMajority`.

**Cost.** Up to three reads of the session a second for each silent sender, while clients move. Without a majority it stays unlisted for them until it sends.

## A silent sender was listed again

**Found by.** Reading, and then a tester of the core promises behind a lagging trunk.

**Cause.** The store cannot know of a resume that it has not saved. So a silent sender that resumed elsewhere and left, and kept its old connection open, was still vouched for by its old home.

**Fix.** `sources` says in which incarnation a source ended, and both clients give that back in `gone_in`. A relay lists no earlier one to that client. That covers a resting screen too.

**Ruled out.** Listing an id of `gone` only on fresh media. A resting screen that had only expired in a cut would stay hidden.

**Tests.** `ended_test.go` in `internal/edge`, and `TestAJoinSaysInWhichIncarnationASourceEnded` on real relays.

**Cost.** One optional field in `sources` and in a join. A client of your own has to give it back, or [is only partly covered](bug-an-end-with-no-incarnation.md).
