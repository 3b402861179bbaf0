# An office viewer lost a stage at the base layer

A tester of the console moved 23 viewers, whose stage followed the speaker at the base layer, into an office. None played, and nothing counted as frozen.

**Cause.** That stage is a pointer to a zero `Tile`. Office links use the successor of `encoding/json`, whose `omitempty` leaves out whatever encodes as `{}`. So the office relay got a view with no stage.

**Fix.** Office messages use the older meaning of `omitempty`, for which the protocol's tags were written. That covers every pointer in them. It costs nothing, and older office relays read it.

**Test.** `TestAStageAtTheBaseLayerReachesTheBox`.
