# A mute that a restore undid took its speaker out of the rest of the recording

**Found by** a tester of the operator's tools. A speaker was muted after a backup, the cluster was restored, and the meeting went on. Nothing more of that speaker was played, and nothing was `missing`.

**Cause.** The recording had the note of a mute that the ledger had lost, so nothing noted its end. The note came [from the bucket's pieces](bug-a-restored-recording-is-ready-and-short.md), or from a backup that had copied the rulings before the recordings.

**Fix.** Once any copy has been restored, each recorder notes for each of its senders that is not stopped that it may go on. The note's version is the date of the restore, so it overrules all that was lost and nothing later.

**What it broke.** One relay that started from a copy of its disk, in a cut, overruled a real mute from beyond it. A tester of the fix showed that. A holder that finds such a mute standing now [annuls](bug-an-undone-mute-erases-a-voice.md) the note.

**Limits.** That needs the mute to last until the heal. A recording that had stopped before this release is not mended.

**Tests.** `TestOneRestoredDiskUndoesNoMuteBeyondACut`, and "loses a mute" in `TestABucketIsTrustedOnlyOnProof`.
