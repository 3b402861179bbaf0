# `ingest` lost a film's quiet passages

**Found by** a tester of the clients, on real processes, and on e234fa3c too.

**How it showed.** 24 s of soft music, at -44 dBFS, were silence for listeners and in the recording. By WHIP all of it came.

**Cause.** `ingest` states its levels, so its home took it for a microphone, and steady soft sound for a room's noise.

**Fix.** Its join says `studio`, which an older relay ignores. The home then passes on all of its sound but digital silence. It still claims the floor by its levels, and a far louder voice still masks it.

**What failed.** At first it also counted as a measured voice, which nothing masks. But such a voice on the stage keeps its slot however faint it is. A tester's WHEP player, which has one slot, heard one site's room noise, and nothing of the site that spoke.

**Cost.** A feed's room noise takes a listener's voice slot, unless something louder needs it. Both `ingest` and its relay must be upgraded.

**Tests.** `TestAStudiosQuietPassageIsHeard`, `TestAStudiosRoomNoiseOnTheStageGivesItsSlotToAnotherThatSpeaks`. In the tester's case a listener now gets 1,750 of 1,750 packets, and got 533.
