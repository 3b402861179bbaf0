# A speaker who joined again left the floor with her dead camera

**Found by.** A tester of the core, on real relays.

**How it showed.** Ada's program died while she had the floor. She joined afresh and talked, and every stage stood for 20 s. If her first device only stayed silent, the floor never moved.

**Cause.** A voice made no claim while any source of its subject had the floor. That was meant for her screen or her second camera.

**Fix.** It holds back only for a source of its own connection, or for one of its subject that is in reach and has no microphone of its own. Two devices that hear one voice compete as two people do, so the floor stays.

**What failed.** At first any moment out of reach ended that. A tester of the fix crashed the relay of her laptop's screen while she talked on her phone, and the slides lost the floor for good. Her picture now has the 3 s of a failover.

**Cost.** If her program dies while her screen has the floor, her new camera gets it only after those 3 s. A longer cut between her two devices moves the floor to the one that she talks on.

**Tests.** `TestAVoiceTakesTheFloorFromItsOwnSubject` and `TestAVoiceWaitsOutTheFailoverOfItsOwnPicture`. In the first, the device that dies has a microphone now; the second has the case without.
