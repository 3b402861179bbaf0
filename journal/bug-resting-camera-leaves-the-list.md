# A viewer that had moved lost a resting camera, and was told that nobody has the floor

**Found by.** A tester of the fix for [an ended source that was listed again](bug-ended-source-listed-again.md).

**Cause.** That fix let only media vouch for a camera or a microphone. A sender that was wholly silent was never vouched for, so a moved client's list left it out.

**Fix.** When a silent sender is asked after, its next packet of any kind makes its relay recall the session. If a majority confirms that this relay still holds it, the sender has neither resumed elsewhere nor left, and its home answers.

**What would not do.** A fresh round trip to the sender, by ping, ICE or RTCP. A connection that its sender has left but not closed answers all of those, and that was the first bug.

**Tests.** `TestASilentCameraIsVouchedForOnceItsSessionIsConfirmed` and `TestASilentSenderIsConfirmedOnlyByItsSessionsMajority`.

**Cost.** Up to three reads of the session a second for each silent sender, while clients move. Without a majority it stays unlisted for them until it sends.
The store cannot know of a resume that it never saved. So a silent sender that resumed without a majority, left there, and keeps its old connection open could be listed again. Both of our clients close it.
