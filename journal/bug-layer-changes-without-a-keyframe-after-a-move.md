# After a move, the Go client changed layer with no keyframe

**Found by.** A tester of the clients, in [the fix for a stand-in](bug-stand-in.md).

**Showed.** A viewer went from low to high, lost its relay, and asked for low again. It got a low frame that was no keyframe, and older than the last high one.

**Cause.** Its marks called every layer of the last 5 s intact. The new relay cannot tell which played last.

**Fix.** Of a source's layers, only the one that began a frame last is intact.

**Test.** `TestOnlyTheLayerThatPlayedLastIsIntact`.

**Cost.** Such a viewer waits for a keyframe.
