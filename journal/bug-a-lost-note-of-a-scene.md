# If a scene's first note was lost, speech from off air was played or kept

It took a partition, a scene that was chosen beyond it from a speaker, and the loss on every disk of the piece in which that scene was first noted.

| The lost note was of | Of 450 sounds from off air |
|---|---|
| The scene that took the speaker off air | 300 were played: all from the end of that piece to the next scene's note. |
| A later scene | None was played, and each of two disks kept about 26. |

**Cause.** Recorders noted a scene once, as they did a mute, and whose a source is. The ledger has dates too, but a ruling can come into force long after its date. So a date withheld only within the stretches that the recording names as lacking.
The 26 were of the second before the lost piece. Erasing asked which of two scenes stood then, though both left the speaker out.

**Fix.** A recorder repeats each such note 1, 4, 16 and so on windows later, and in its last piece (`internal/recording/repeats.go`). A repeat names the note's window, so any one that is left restores it, for playing and for erasing.
Where none is left, as in an earlier release's recording, a date in a missing piece withholds until the next note, and erases nothing. Scenes in a row that all leave a source out are one span to the proof.

| Not chosen | Why |
|---|---|
| Every note in every piece | 2,700 repeats of each in 90 minutes, against 7. |
| Repeats that name their recorder | Every copy would rewrite each such piece, to take the others'. |
| A repeat that looks like a note | An earlier release would take it for a new one. It skips the unknown topic. |
| The date alone | It proves nothing, so the speech would stay stored. |

**Cost.** If a ruling came into force late and the piece of its date is missing too, speech from between the two is withheld. It stays stored.

**Tests.** `TestWhatWasOffAirLeavesThoughAScenesFirstNoteIsLost` and `TestAMutedVoiceLeavesThoughANoteIsLost` have whole relays. `TestNoStretchOfLostPiecesLetsStoppedSpeechBePlayed` loses every stretch of a recording in turn, short of its last piece.
