# A detour took a moment of a recorded voice

**Fixed.** If a relay between a speaker and all recorders went silent, the recording lacked that voice until another way was found. The outside check's `air-cuts` found it, as a breach of `recording_whole`.

| Time, s | In the record |
|---|---|
| Before | The speaker is on c-3. The recorders are a-1, a-3 and b-1, and the voice reaches all three through c-2 and b-2. |
| 86.158 | a-2, b-2, b-3 and d-1 are cut off. The speaker and all recorders are on the other side. |
| Until 86.562 | c-2 goes on sending to b-2. |
| 86.680 | c-3 has taken the trunk to b-1, and sends from the newest packet on. The 29 before it never reach a recorder. |

In a chain of four regions with 40 ms trunks, a silent relay in the middle took 0.3 to 0.6 s, and a trunk that was silent one way 0.16 or 0.56 s. Interpreters lost the same.
Last words before a silence were lost with no gap in their numbers, so nothing could name them.

**Cause.** The new way begins with live sound, as listeners need. A speaker's relay [records from its cache](bug-a-cut-takes-half-a-second-of-a-recorded-voice.md) only once every recorder is out of its reach, and here none was.

| Option | Verdict |
|---|---|
| Replay the gap down the new way, [as for an opening](bug-a-far-voice-begins-late-in-a-recording.md) | Those packets' tickets were lost with the old way. New ones would end the proof of `one_copy`, and every relay on the way would need the new release. |
| Have the speaker's relay record at each detour | It would have to learn of a change several hops away within its cache's 1.3 s. Each would cost a copy, the stage and a lasting ruling. |
| Ask the home only on seeing a gap | Last words leave none. |
| **Each recorder compares its voices with their homes'** | Chosen. No media packet or message of the cascade changes, and no listener can get what is fetched. |

**Fix.** A home keeps its senders' sound for 10 s, but for what is backstage or off air. Once a second, and at its stop, a recorder asks each home for the numbers that are over a second old, and fetches those that it lacks as it would a piece.
It dates them by the voice's clock. Once they are saved it vouches for that time, which takes back [a break that it had noted](bug-half-a-second-of-speech-goes-unnamed.md).

It refuses what it would not have taken live: sound from before it began, from after its relay heard of a mute, a scene or the stop, and an encoder's while another stood in.

**Cost.** Three small datagrams a second for each recorder and home, and 10 s of each speaking voice in memory. A filled piece is written twice. A stop waits up to 3 s for a home that is in reach and does not answer.

**What is still lost.** A stretch whose home dies within about 2 s, or has an earlier release. It is `unheard` if it is over 0.4 s. Last words behind a home of an earlier release go unnamed, as does a source that begins and ends within one detour.

**What failed.**

- The first version also fetched the last 10 s of a long partition. That satisfied the trace of recorders that were lost beyond it, so 8 s were no longer `missing`, in 4 runs of 10. After 3 s out of reach, a recorder now asks only from the return on.
- It also brought back what was said between a mute and the moment at which the home heard of it. The cascade now tells its recorder of the ruling.
- The first test of that counted from the host's request. In 1 run of 60 the ruling itself waited for the new way, so it now counts from when the recorders knew.

**A wrong guess.** This page said that the recording did not name the gap, since `missing` was empty. Without the fix, the chain's gaps of over 0.4 s are in `unheard`, which the outside check does not read.

**Tests.** `TestAVoiceIsWholeThoughItsWayToAllRecordersChanges`, which lost 0.2 s in 47 of 60 runs, those in `e2e/event/detour_test.go`, and `TestARecorderFillsInOnlyWhatItWouldHaveTakenLive`.
