# `publish` failed with "modified RTCP parameters"

**Found by.** A tester of the two clients.

**Seen.** Once in a random test, during a failover. The track was sent all the same. Switching a camera on and off through six crashes did not show it again.

**Cause.** The library read a sender's parameters while the offer was being set, which changed them. Chromium then refused the old ones.

**Fix.** Descriptions take their turn in the queue that changes of tracks already had.

**Test.** `TestATrackCanBePublishedAtAnyStepOfAJoin`, in which 7 of 10 joins failed.
