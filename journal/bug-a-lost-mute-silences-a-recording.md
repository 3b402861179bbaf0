# A mute that a restore undid took its speaker out of the rest of the recording

**Found by** a tester of the operator's tools. A speaker was muted after a backup, the cluster was restored, and the meeting went on. Nothing more of that speaker was played, and nothing was `missing`.

**Cause.** The recording had the note of a mute that the ledger had lost, so nothing noted its end. The note came [from the bucket's pieces](bug-a-restored-recording-is-ready-and-short.md), or from a backup that had copied the rulings before the recordings.

**Fix.** Once any copy has been restored, each recorder notes which of its senders' matters stop nobody. That note has no version. It ends an earlier stop, unless some recorder hears of that stop again.

**What failed.** Testers broke two fixes that gave the note the restore's date as its version. With the first, one relay that started from a copy of its disk overruled a real mute beyond a cut. The second annulled the note if such a mute stood, so a fast clock turned a mute of 3 s into the erasure of the whole voice.

**In a partition** a restored relay could not tell a lost mute from one beyond it. [The history of rulings](recordings-under-the-log.md) now does. A recording that had stopped before the first fix is not mended.

**Tests.** `TestADiskThatWasMovedEarlierUndoesNoMuteInALaterCut`, `TestARestoreEndsOnlyAStopThatNobodyHearsOfAgain`, `TestOneRestoredDiskUndoesNoMuteBeyondACut`, and "loses a mute" in `TestABucketIsTrustedOnlyOnProof`.
`TestADiskThatIsRestoredInACutUndoesNoMuteThatEndsBeforeTheHeal` shows the partition.
