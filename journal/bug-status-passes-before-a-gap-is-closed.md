# `status` passed before a power cut's gap was closed

**Found by** a tester of the operator's tools. `status` exited 0 within 9 s of a power cut. A disk was then replaced, and the live recording was `incomplete` for good.

**Cause.** [Closing a gap](the-account-of-a-recording.md#gaps-that-are-no-loss) needs every recorder's copy, and waits until the new pieces have settled. Nothing told of that wait.

**Fix.** A recorder reports the recording as at risk while it has such a gap to close.

**Cost.** After a power cut during a recording, `status` fails for about 10 s more.

**Test.** `TestADiskThatIsReplacedOnceAPowerCutIsOverLeavesNoGap`.
