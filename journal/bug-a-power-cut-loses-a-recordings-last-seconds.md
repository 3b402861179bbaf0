# A power cut of all recorders loses a recording's last moment

**Open.** What the audience got in about the last 0.1 s is then on no disk. A reading of the manual's caveats listed this, when it was up to 2.5 s and nothing told of it.

**Cause.** A piece is saved 0.4 s after its window of 2 s ends. Once the recorders were back, [the gap counted as no loss](the-account-of-a-recording.md#gaps-that-are-no-loss).

**Mended.** A recorder syncs the samples of each 0.1 s to the window's tail. Four files take turns, since one that vanished would fail a backup's `cp`. After a crash the tails join the copy. Their windows are not covered, since another recorder may have gone on.
The account keeps the gaps that it has closed. The API and the webhook give them as `interrupted`, and `recording list` and `export` print them.
To write the piece anew each time would have cost ten times the bytes, and changed the copy's digest at each.

`TestAPowerCutOfAllRecordersTakesOnlyAMomentAndIsNamed` and `TestATornTailIsKeptUpToTheTearAndNeverTakenForWhole` show it.

**Cost.** A recorder writes each sample twice, and syncs ten times a second. Media waits for neither.

**Why the rest stays.** Only if media waited for a disk could nothing be played that a power cut takes. `TestAPowerCutOfAllRecordersLosesNothingThatWasPlayed` shows it.

**If a disk is lost too,** the recording is `incomplete`, and not `ready`. The others' disks are the same whether that recorder stopped with them or went on alone, as it does in `TestAGapThatOnlyALostDiskCoveredIsNotTakenForAPowerCut`.
