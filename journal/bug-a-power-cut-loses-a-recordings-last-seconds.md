# A power cut of all recorders loses a recording's last seconds

**Open.** Up to 2.5 s that the audience saw are then on no disk. Once the recorders are back, [the gap counts as no loss](the-account-of-a-recording.md#gaps-that-are-no-loss). A reading of the manual's caveats listed this.

**Cause.** A piece is saved 0.4 s after its window of 2 s ends.

**Why it stays.** Media goes to the audience without waiting for a disk, so some loss is certain. To save parts of a window would shorten it, for a sync and a rewrite of the piece each time. This was not tried. It takes a failure of two regions at once, where there are two.

`TestAPowerCutOfAllRecordersLosesNothingThatWasPlayed` shows it.
