# A key's rotation during a bucket's outage was forgotten

**Found by** a tester of the fixes to recordings, by reading. The key was rotated while the bucket was down, and the relays restarted before it was back.
After a later loss of all disks, the earlier recordings were taken for another cluster's, and got 404.

**Cause.** Until the bucket had been told of a rotation, only memory held it.

**Fix.** A relay that sees a rotation saves the keys' marks in `key-marks` in its data directory. It takes them up at a start only if one is of a key that it has now, so a disk that is copied into another cluster claims nothing by them.

**Test.** `misses_a_rotation` of `TestABucketIsTrustedOnlyOnProof`.
