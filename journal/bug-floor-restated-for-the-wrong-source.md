# After a crash the Go client claimed the floor for its camera, though its screen had it

**Found by.** A tester of the core, with a pin on a screen that was later lifted.

**Cause.** The client noted that one of its sources had the floor, but not which. It restated the claim for its camera, and ended it when the camera was muted.

**Fix.** It notes the kind. The browser library had the reverse fault: until a relay named the camera, an acknowledged `takeFloor` was restated for the screen that had had the floor.

**Tests.** `TestTheFloorIsRestatedForTheSourceThatHadIt`, and the last of `web/test/floor.test.js`.
