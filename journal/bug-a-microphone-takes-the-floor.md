# A microphone could take the floor, and blank every stage

A tester of the core sent `take_floor` with a microphone's id. It was acknowledged, and no stage had a picture.

**Cause.** Any source of the session was accepted.

**Fix.** Only a camera or a screen is. It costs nothing.

**Test.** `TestAMicrophoneCannotHaveTheFloor`.
