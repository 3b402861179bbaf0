# A voice that was muted beyond a cut was in the recording

A host mutes somebody whose relay is beyond a cut. The reply names that relay as unreached, and its side hears the voice until the cut heals.
A recorder there took the voice down, and a merge is a plain union. So everybody who watched the recording heard it. A muted camera, a removal and a return to the audience fared the same.

**The cure.** Each recorder notes whose each source is, and when it heard of each ruling on a sender. The notes are samples, so they are copied, merged and uploaded like any other.
The index leaves a source out from 1 s after the first hearing of a ruling that stops it, until 1 s before the first hearing of one that lets it go on. [A later fix](bug-a-muted-voice-stays-in-stored-pieces.md) closed those edges, and erases it.

| Not chosen | Why |
|---|---|
| The far recorder drops the samples when it hears | It may be dead by then, and the ledger has only the last ruling. |
| The near recorder names the muted sources | It never learns of one that begins beyond the cut. |
| Go by the ruling's own date | Relays' clocks may be a minute apart, so every mute could hide a minute of speech. |

**A side with no recorder.** A mute through the API, on a side with no host or sender, at first counted only from the heal, since nobody there noted it.
A relay that hears of such a ruling while two or more members are out of reach now sees to recorders on its side, as a host's relay does. `TestAMuteOnASideWithNoRecorderKeepsAVoiceOutOfTheRecording` shows it.

**A copy with no note.** For a moment after a heal, a reader could be given the far side's copy before the near side's notes were merged into it (seed 2000772 of [the seeded test](one-seeded-test.md)). So where a ruling's date falls in a stretch that is `missing` or `unheard`, the index goes by that date too. A date erases nothing. Reading every holder's notes was not chosen, since the near side's recorders may be down.

**A mute that came late.** At first a date withheld everything up to the mute's note. But a ruling can come into force long after its date, and a stretch can be named for good. Speech that everybody had heard was then not played, far beyond that stretch.
Now a date withholds only within the named stretches, or up to a note that comes within a second of their end, as at a heal. A new recorder notes every ruling that stands, so a lost recorder's note is not needed after its stretch. `TestTheDateOfAMuteWithholdsNothingBeyondTheStretchThatIsNamed` failed before.

**Limits.** Up to 10 s of pictures after an unmute beyond a cut can wait for a keyframe.
A relay of the release before plays everything.
A source whose sender is a host at any time of the recording is never left out for being sent back. At first only its first role counted, so playback [lost a speaker who became a host](twelfth-check.md).

`TestWhatAHostStoppedBeyondACutIsNotRecorded` has the cases.
