# Cutting off the first region lost webhook events

**Found by.** The review of the release at cb3363e.

**Showed:** with the first region cut off for 10 s, the receiver got running meetings again under new ids, and never got the end of one.

**Cause:** both deputies were the next relays in the file, so they shared the reporter's region. The majority began an empty book, and the clock made it the newest.

**Fix:** deputies are taken from other regions. A reporter takes office by a ballot of a majority, and tells a majority once its deputies have the book.
A successor that learns of a newer book than it can reach waits for it, for up to 30 s.

**Tests:** `TestACutLosesAndRepeatsNoEvent`, and `TestEachMeetingStartsAndEndsOnceThroughRandomFaults`, which also passed 600 seeds once.

**Rejected:** a copy on a majority of relays. It needs no wait, but each relay would hold every meeting.

**Cost:** two small questions to every relay whenever the set in reach changes. Events wait for both deputies and not one.

**Limit:** three holders that were out of reach together for over 30 s counted as stopped. So [the rejected fix was made after all](bug-long-cut-of-the-books-holders.md).
