# A recording that was restored from its middle was ready, and short

**Found by** a tester of the operator's tools. All disks went back from the 50th second of a recording to a backup from its 10th. It was `ready` with 12 s, and said that no relay had recorded the rest, which the bucket had.

**Causes.** A restored copy counted as a witness [that nobody had recorded](the-account-of-a-recording.md#gaps-that-are-no-loss). And nothing read the pieces that a lost copy had sent to the bucket.

**Fix.** A relay that finds its log to be a copy notes the date in each unfinished recording, and is no witness for earlier gaps. The final upload takes in what the bucket has of missing windows.

At first only the log of rulings was looked at, which `rsync -a` leaves alone if it has not changed. Another tester showed that, so the log of sessions counts too.

**Cost.** If a recorder's data is moved by copying while all recorders are down, that gap is `missing`, and not `interrupted`.

**Tests.** `TestWhatFollowedABackupIsMissing`, `TestWhatFollowedABackupIsMissingThoughTheRulingsAreLeftInPlace`, and "mends a backup" in `TestABucketIsTrustedOnlyOnProof`.
