# A restore while the bucket is down undoes later cuts

**What still happens.** If a backup has a recording's copies, and the bucket is down after the restore, what was cut or hidden since the backup is served until the bucket answers.
A restored cluster's activity also has the cut captions until the recording is first listed or read, which the sweep does after a minute.

**Cause.** Only the bucket has [those rulings](organisers-and-cuts.md#in-the-bucket), and relays serve their own copies while it is down.

**Not chosen.** To serve no copy without the bucket would make each of its outages one of the replay. A restored disk could wait for it alone, but a snapshot that is rolled back does not show as restored.

**Test.** `TestARestoreWhileTheBucketIsDownServesNoLaterCut` is marked as expected to fail.
