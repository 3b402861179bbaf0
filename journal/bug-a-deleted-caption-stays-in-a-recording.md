# A deleted caption stayed in a recording

**Found by** a reading of the manual's caveats. A caption that a host had deleted was still played and exported.

**Cause.** A recorder copies each caption into a piece, and nothing tied that copy to the item.

**Fix.** A running recorder notes each deletion in its pieces, as it notes a mute. After the stop no recorder follows the meeting, and the pieces may be only in a bucket.
So the relay that takes a deletion also notes it in the ledger, if the meeting has had a recording. The index leaves out what either names. The first also holds after all disks are lost.

**Cost.** One lasting ruling for each deleted caption of a recorded meeting.

**The text stayed** in the stored pieces, and in the bucket's manifests, which have each stream's text. It is now erased with muted voices, once the recording has stopped, but without waiting for every relay: no note can undo a deletion.
A caption was known by its text, so a merge would have brought it back. It is now known by its id. The relay that takes a deletion sees to the bucket, and the hourly sweep if that fails.

**Tests.** `TestACaptionThatIsDeletedDuringARecordingIsLeftOut` and `TestACaptionThatIsDeletedAfterARecordingIsLeftOut`.
