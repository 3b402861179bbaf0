# A claim that a pin had overruled took the floor at a later failover

**Found by.** A tester of the fix for [a claim right after publishing](bug-floor-right-after-publishing.md), which caused it.

**Showed.** Somebody asked for the floor while another was pinned. Much later their relay failed as the host unpinned, and they got the stage.

**Cause.** Both clients held a claim from its `ack` until the next `floor`, and an overruled claim causes none.

**Fix.** An `ack` starts no claim while that relay's last `floor` says `pinned`.

**Tests.** `TestAClaimThatAPinOverruledIsNotRestated`, and `web/test/floor.test.js`.
