# `ingest` lost a film's quiet passages

**Found by** a tester of the clients, on real processes, and on e234fa3c too.

**How it showed.** 24 s of soft music, at -44 dBFS, were silence for listeners and in the recording. By WHIP all of it came.

**Cause.** `ingest` states its levels, so its home took it for a microphone, and steady soft sound for a room's noise.

**Fix.** The home passes on all of a `studio`'s sound but digital silence, and no louder voice masks it. It still claims the floor by its levels.

**Cost.** A feed's room noise takes one of a listener's voices, as an encoder's does. Both `ingest` and its relay must be upgraded.

**Test.** `TestAStudiosQuietPassageIsHeardAlsoBesideALoudVoice`. In the tester's case a listener now gets 1,750 of 1,750 packets, and got 533.
