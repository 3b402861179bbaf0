# After a sleep, old captions were shown as live

**Found by** a tester of the clients. They were minutes old.

**Cause.** A line was timed from its arrival.

**Fix.** One that is over 30 s old by the relays' clock is not shown.

**What failed.** A notice that had waited in the socket set that clock back, as a tester of the fix showed. On one connection it now only goes on.

**Test.** `activity.test.js` covers the age. `TestACaptionThatComesMinutesLateIsNotShown` covers the page's use of it.
