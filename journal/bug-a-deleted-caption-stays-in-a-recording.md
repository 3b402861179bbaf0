# A deleted caption stays in a recording

**Open.** A caption that a host deletes after a recording has stopped is still played and exported. The manual admitted this for every deletion, and a reading of its caveats listed it.

**Cause.** A recorder copies each caption into a piece, and nothing tied that copy to the item.

**Mended so far.** A running recorder notes each deletion, as it notes a mute. The index then leaves the caption out. `TestACaptionThatIsDeletedDuringARecordingIsLeftOut` shows it.

**What is left.** After the stop no recorder follows the meeting, and the pieces may be only in a bucket. The deletion would have to be a lasting ruling, which every reader applies.

`TestACaptionThatIsDeletedAfterARecordingIsLeftOut` shows it.
