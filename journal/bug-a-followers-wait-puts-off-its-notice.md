# A follower's stage stayed blank for over 3 s with no notice

**Found by.** The simulator's sweep: lag seeds 1200184, 1200454 and 1200494. No client had moved.

A follower keeps its last speaker for up to 1.5 s, while the next one cannot be decoded. The client has been told of the new speaker by then, and is waiting.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The new speaker's media did not come, and the notice was due only after 3.3 s. | The last speaker's packets, in the same slot, counted as the new one's. | A slot that has had no frame of its source counts from when it was asked for. | `TestAFollowersWaitForTheNewSpeakerCountsTowardsTheNoticeOfAStall` |
| The new speaker's tile, or the last stage, had been playing too low. No notice of the stage came for over 3 s. | None is given during that wait, and the tile's lack was forgotten. | The wait ends when a notice is due, and counts the tile's lack. | `TestAFollowersWaitForTheNewSpeakerDoesNotPutOffANoticeThatIsDue` |

Of lag seeds 1,200,001 to 1,200,600, five missed a notice before and two do now. The three that pass guided the fix; no other has begun to fail.

**Cost.** After a picture that was already too low, the last speaker may leave the stage before 1.5 s have passed.
