# If a scene's first note is lost, speech from off air is played or kept

**Open.** It takes a partition, a scene that is chosen beyond it from a speaker, and the loss on every disk of the piece in which that scene was first noted. The recording is `incomplete`.

| The lost note is of | Of 450 sounds from off air |
|---|---|
| The scene that takes the speaker off air | 300 are played: all from the end of that piece to the next scene's note. |
| A later scene | None is played, and each of two disks keeps about 26. |

**Cause.** Recorders note a scene once. The ledger has its date too, but clocks can differ, so a date withholds only within the stretches that the recording names as lacking. Erasing needs a note.

**Not tried.** Recorders could note the scene again in each piece. A loss would then cost one piece, and not the whole scene.

**Test.** `TestWhatWasOffAirLeavesThoughAScenesFirstNoteIsLost`.
