# A still screen whose first packets were lost was not asked for them

**Found by.** A tester of the fixes, on real processes.

**How it showed.** A screen failed over, and its line lost the one keyframe that it sent. It was not listed until its next slide.

**Cause.** A sender's report shows such a loss, but names its stream by SSRC. A relay learns a simulcast layer's SSRC only from its first packet.

**Fix.** A report of packets from an unknown SSRC has each of the sender's unlisted screens asked for a keyframe, by message. The browser's library now repeats a resting screen at such a message, as it did at a PLI.

**Tests.** `TestAScreenWhoseFirstPacketsAreLostIsAskedForAPicture` failed before. `web/test/resting.test.js` has the library's part.
