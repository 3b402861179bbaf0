# The first relay of a pair lost webhook events when it restarted in a short cut

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Showed:** waiting events never came, and a running meeting started again under a new id.

**Cause:** that relay is a majority alone, so it took office with an empty book. Its ballot had the same count as the one before, and won about half of the time.

**Fix:** with no book, it waits for the second relay, as any reporter does for a book that is out of reach.

**Test:** `TestTheFirstOfAPairThatRestartsInACutKeepsTheBook`. **Cost:** if the second is down, the first reports nothing for 30 s after its start.
