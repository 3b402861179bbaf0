# `show` drew an old slide over the present one

**Found by.** A tester of the clients, on the meeting page.

**Seen.** After a screen had changed slot, each change of layout went back to an earlier slide, for up to 7.6 s.

**Cause.** `show` drew every slot's last frame, in the slots' order. A slot that its source has left keeps that frame.

**Fix.** It draws only the last frame of each source, and none from before the source last left the list, since the next share has the same id.

**Rejected.** Comparing the slots' `shownAt`, which is zero for a frame that the video skipped. Clearing the old slot's frame, which would then be taken for a skipped one and shown again.

**Test.** `web/test/frames.test.js`.
