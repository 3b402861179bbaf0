# A cut took half a second of a recorded voice

**Found by** [a check of the promises](twelfth-check.md), which put it down to busy cores. On virtual time it showed in every run: 0.36 to 0.56 s that the speaker's region heard were in no copy.

**Cause.** That region had no recorder. It begins some once it has noticed the cut, and they got only what was said from then on.

**Fix.** A relay that has a microphone, and has lost every recorder, records until the new ones have run for 3 s. A recorder starts with the 1.3 s that its relay has cached of its own senders' sound, but for what is from before the start.
To replay that to another relay would have reached the listeners there too.

**Cost.** In such a cut, each speaker's relay briefly takes the stage and the other voices, and writes one lasting ruling.

**Tests.** `TestAVoiceIsWholeThoughItsRegionIsCutOffFromAllRecorders` and `TestARecordingHasNoSoundFromBeforeItsStart`.
