# A long cut of the webhook reporter and both its deputies repeats events under new ids

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Open.** `TestALongCutOfEveryHolderRepeatsNoEvent` in `internal/ops/webhook` shows it.

**How it shows.** All three are cut off from the majority for over 30 s. The next reporter begins an empty book, so running meetings start again, and the events that waited are lost.

**Why it stays.** Nothing tells that from three relays that have stopped, and a longer wait would miss every meeting meanwhile.

**What a fix needs.** A copy of the book on a majority, which [was rejected](bug-webhooks-lost-in-a-cut.md) since each relay would hold every meeting.
