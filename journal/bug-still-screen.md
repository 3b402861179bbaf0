# A resting screen's next slide came late, or its last came in halves

**Found by.** The review of the release at cb3363e.

A resting screen's home sends its last keyframe and all since again, for whoever waits. That had two faults.

**The copies kept the old date.** A browser that was already watching took them for packets that had been seconds on their way, and held the next slide back as long.
Its page then said `not_arriving`. The copies are now dated when they are sent.

**A frame whose end was lost was repeated too.** The cascade ends a frame where the timestamp changes, so its head went out as a whole frame, and its repaired end as another.
Now an unused number follows the head, so no relay can finish it, and its copy keeps the date that its end will have.
To repeat nothing in that case would have been simpler, but a newcomer would see no slide until the next.

Neither costs anything.

**Tests.** `TestARepeatedPictureIsDatedWhenItIsRepeated`, `TestARestingScreensLastFrameIsNotCutInTwo`, and in Chromium `TestAStillScreenIsNotAStalledOne`.
