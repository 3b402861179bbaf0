# Trees stay for 3 to 6 s on a trunk whose delay climbs

**Found by.** The review of the release at cb3363e.

**How it showed.** One trunk of a ring fell behind by 200 ms every 400 ms. Pictures stopped, though the other way round was sound. 19 of 31 seeds broke a promise.

**Cause.** A trunk advertised its least round trip of the last 3 to 6 s, so that a queue would not count as distance.

**Fix.** It advertises at least its smoothed round trip less 300 ms. A queue of our own does not stand that high.

Where every way lags, trees now move between them as their delays climb. On real processes that stopped pictures for 3.8 s, since the old way was left after 1 s and the new one took 4 s.
So the old way is kept for the new one's round trip.

**Tests.** `TestATreeKeepsItsOldWayUntilALongNewOneBringsTheStream`, `TestRoutesLeaveATrunkWhoseDelayClimbs`, and `trees-stay-on-a-lagging-trunk` in `TestRegressionsHoldOnOtherSeeds`. None of 41 seeds broke `resume_3s`. One broke `base_last`, where a tile waited for a keyframe as its tree moved.

**Cost.** Trees also leave a trunk in which other traffic keeps a queue of over 300 ms, if another way is then quicker.
