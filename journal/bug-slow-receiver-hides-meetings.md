# Behind a slow webhook receiver, short meetings were never reported

**Found by.** The review of the release at cb3363e.

**Showed:** with answers after 4.5 s, a meeting of 4 s made no event.

**Cause:** one goroutine looked at the cluster, copied the book and posted.

**Fix:** each second starts a round of its own, which skips whichever of the three an earlier round is still doing. An event is posted only once the deputies have it.

**Test:** `TestASlowReceiverMissesNoMeeting`. **Cost:** none known.
