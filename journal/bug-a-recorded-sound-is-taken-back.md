# A recording took back sound that a reader had been given

**Fixed.** [The seeded test](one-seeded-test.md) found six ways, each in about one seed of 1,000 to 4,000. The plans are in `e2e/seeded/testdata`.

**A repeated start erased 11 s of a voice** (`a-start-is-repeated-before-a-partition`). A recorder that began within 1.8 s of a start counted the recording's time from that request, also if the recording had long been live.
Beyond a partition no older recorder corrected it. So it noted a standing mute in the first window, and all that the speaker had said before the mute was erased.
To tell a first start from a repeat would have left two clocks, which differ by the commit's delay. Now every recorder begins by the cluster's date. The cost is that delay as silence at the start.

**A recorder heard of a stop late** (`a-recorder-hears-of-a-stop-late`), and played up to a second more than the others would once they were in reach.
To take the latest end would play speech from after a stop for good, and to end at the stop's date would erase by a guess. Now a recorder that hears within 0.4 s of that date ends 0.4 s after it. One that hears later ends later, but what it has beyond is not played while a relay is `unheard` there.

**A restart forgot a doubt.** Two recorders lost power just after a stop, and finished without the third, which had one sound more. Only their memory had known that its last seconds were not compared. A holder that has not answered since such a restart is now `unheard` for those seconds, as `TestTheLastSecondsOfARecorderAreNamedThoughTheOthersHaveRestarted` shows.

**A comparison passed for a merge** (`a-partition-just-after-a-stop`). A holder had two sounds more, which is no shortfall, and went out of reach before they were fetched. It is now `unheard` until all of its copy has been taken.

**A stopped recorder passed for a finished one** (`a-partition-while-a-recorder-saves`). Its last word was from between its stop and the saving of its last piece, so all of its copy seemed to have been taken. Those seconds are now `unheard` too.

**Only the bucket had a voice** (`only-the-bucket-has-a-voice`). Its recorder had sent the pieces ahead from beyond a partition, and its disk was then rolled back. Such pieces were taken only for windows that were `missing`. Now they are also for those in which a relay was away, once it is back.
