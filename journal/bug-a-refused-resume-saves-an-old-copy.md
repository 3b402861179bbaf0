# After a refused resume, a change undid an acknowledged `publish`, or was never saved

**Found by.** The outside check of the promises.

**Showed.** A client resumed with its token alone on a relay that was cut off, got `no_quorum`, and changed its view or its hand. After the cut, a camera that it had withdrawn was back.
A `publish` could be refused as `superseded`. And on a relay with no copy, the change was never saved.

**Cause.** A session is written whole. What the client had not restated came from a copy that no majority had confirmed, and nothing was written when a majority answered at last.

**Fix.** Until then only a session that is restated in full is written. The store says when a late resume is confirmed, and the changes are then written on what it found.
A write that meets a newer view is repeated with that view.

**Tests.** `TestAChangeAfterARefusedResumeIsSavedOnWhatAMajorityHeld`, `TestAPublishAfterARefusedResumeIsNotSupersededByTheSavedView`.

**Cost.** Such a change waits 2.3 s for its `no_quorum`. If the cell is gone for good, a client with sending sections must restate both its view and its publications.
