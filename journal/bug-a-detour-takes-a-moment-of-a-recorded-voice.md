# A detour takes a moment of a recorded voice

**What still happens.** If a relay between a speaker and all recorders goes silent, the recording lacks that voice until another way is found. The longest such gap seen is 0.58 s. The recording does not name it.

**Open.** Found by the outside check's `air-cuts`, as a breach of `recording_whole`, which allows 0.5 s. The check is right: the speaker was on air and not muted.

| Time, s | In the record |
|---|---|
| Before | The speaker is on c-3. The recorders are a-1, a-3 and b-1, and the voice reaches all three through c-2 and b-2. |
| 86.158 | a-2, b-2, b-3 and d-1 are cut off. The speaker and all recorders are on the other side. |
| Until 86.562 | c-2 goes on sending to b-2. |
| 86.680 | c-3 has taken the trunk to b-1, and sends from the newest packet on. The 29 before it never reach a recorder. |

Listeners in regions c and d heard all of it. The interpreter on c-2 has the same gap, in a language that nobody had chosen. The recording's `missing` is empty.

**Cause.** A speaker's relay [records from its cache](bug-a-cut-takes-half-a-second-of-a-recorded-voice.md) only once every recorder is out of its reach (`isStopgap`). It did not record here, where the recorders stayed in reach by another trunk.
The new way begins with live sound, as listeners need. The stand-ins beyond the cut had no way to the speaker.

**What to build.** A recorder that sees a gap in a voice's numbers could ask its home for that stretch, which is cached for 1.3 s.
[The opening of a voice](bug-a-far-voice-begins-late-in-a-recording.md) is already replayed to recorders and kept from listeners. That changes what crosses a trunk at each failover, so it needs the simulator's regressions and a run of mixed releases.

`TestAVoiceIsWholeThoughItsWayToAllRecordersChanges` shows it, by cutting off the gateway of the speaker's region. That lost 0.2 s in 47 of 60 runs and nothing in the rest, so the test wants 16 whole runs.
