# The next meeting of a name listed a camera of the one that was ended

**Found by.** A tester of the core promises.

**Showed** for about 15 s, in a region that was new to the meeting, if the camera's sender had lost her connection just before the ending.

**Cause.** An ending closed connections, and she had none. Her source waited out its 20 s for a resume that could not come.

**Fix.** Each relay that hears of an ending drops the meeting's sources whose senders are absent, as it does for a removal. It spares entries from after the ending's date, since old endings are heard again.

**Test.** `TestAnEndingEndsTheAbsentSourcesOfItsMeetingAndNoneOfTheNext`.

**Cost.** None.
