# A change of activity was refused at a stop, and made

**Found by.** A tester of the fixes for events.

**Showed.** All relays were stopped under 50 posts a second at the API. About 80 got 503 with no `applied`, and stood after the restart.

**Cause.** The service gave one error to every call that was waiting, whether or not its record had been written. Replies also went through signalling's loop, which closes first.

**Fix.** The operator's requests are answered directly. A stop refuses those that still wait as not done, and those that are written with `applied`. An erasure has `applied` if any of its generations has.

**Not chosen.** `applied` for every call that has begun: one that waits for its item has done nothing.

**Test.** `TestAChangeOfActivityThatAStopCutsShortSaysWhetherItWasMade`.
