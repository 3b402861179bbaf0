# A listener that had moved got sound twice

**Found by.** The review of the release at cb3363e.

Sound waits for each listener's next visit, and is judged then by what its home has vouched for. If the speaker had resumed meanwhile, that was of the new incarnation, whose first dating covers every number.

A listener that has moved, and has no mark for the voice, now gets nothing of an incarnation that has ended.

**Cost.** It may miss what had waited for one visit when a speaker resumes.

**Test.** `TestADatingCoversNoSoundOfAnEarlierIncarnation`.
