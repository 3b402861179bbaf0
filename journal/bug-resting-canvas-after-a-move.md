# A shared canvas at rest was lost when its sender moved

**Found by.** A tester of the two clients.

**Seen.** Viewers had `source_unreachable` until the next drawing, and newcomers did not see the screen listed.

**Cause.** A relay lists a source at its first packet. A canvas makes a frame only when it is drawn on, so the new connection sent nothing.

**Fix.** Chromium repeats a track's last frame for each new sink. The library gives a screen one at each connection, and then once a second until every layer has sent a frame.

**What failed.** `requestFrame` does nothing until the next drawing. One repeat was not enough: the frame often reached the encoder and was not encoded, and otherwise only on one layer.

**Test.** `TestACanvasAtRestIsShownAfterItsSenderJoinsAndMoves`. Firefox was not tried.

**Cost.** On a line too thin for its upper layer, a resting screen sends a frame a second.

## It showed the previous slide

**Found by.** A tester of this fix. Of 22 moves, each with a new slide at another moment, one then showed the old slide for good.

**Cause.** Chromium's encoder drops a frame that comes right after a large one, such as a connection's first. Every layer had sent a frame, so none was repeated. Two quick slides do the same with no move.

**Fix.** The library compares the frames that the track made with those that each layer sent. If one was dropped and the screen then rests for a second, it repeats the last until all layers have sent it.

**Tests.** `TestACanvasAtRestShowsItsLastSlideAfterItsSenderMoves`, and `web/test/resting.test.js`.

That did not mend [every quick slide](bug-a-quick-slide-is-not-shown.md), so now every screen that comes to rest is repeated.

**Cost.** A dropped slide comes 1 to 2 s late. A screen that stops moving sends one more frame.
