# A speaker who joined again left the floor with her dead camera

**Found by.** A tester of the core, on real relays.

**How it showed.** Ada's program died while she had the floor. She joined afresh and talked, and every stage stood for 20 s. If her first device only stayed silent, the floor never moved.

**Cause.** A voice made no claim while any source of its subject had the floor. That was meant for her screen or her second camera.

**Fix.** It holds back only for a source of its own connection, or for one of its subject that is in reach and has no microphone of its own. Two devices that hear one voice compete as two people do, so the floor stays.

**Cost.** If she talks while a screen on her other device is out of reach, her camera takes the floor from it.

**Test.** `TestAVoiceTakesTheFloorFromItsOwnSubject`.
