# A second share of a resting canvas was never shown

**Found by.** A tester of the clients, in Chromium.

**Seen.** `publish` was confirmed. After a stop, the screen was not listed again. With no stop, viewers kept the old picture and got no notice.

**Cause.** `replaceTrack` gives the encoder no frame of a resting track. The library [repeated one](bug-resting-canvas-after-a-move.md) only while a layer had sent nothing at all, so only for a connection's first share.

**Fix.** A new track counts as not sent until a repeat has left on every layer. So does a screen whose relay has asked for a keyframe: the repeat can outrun the `publish` or the request, and a canvas answers no request by itself.

**Tests.** The last four of `web/test/resting.test.js`. The tester's three cases went from wrong to right in Chromium. A `getDisplayMedia` track was not tried.

**Cost.** Such a share shows up to a second after `publish`, or two if its first repeat was of no use. A resting screen sends one more frame after a request for a keyframe.
