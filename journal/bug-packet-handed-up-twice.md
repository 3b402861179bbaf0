# The Go client handed up a packet out of order

**Found by.** The review of the release at cb3363e.

**Seen.** `ordered_once` alarms in overloaded runs, though the relay had sent all in order.

**Cause.** A packet behind a gap waited for ever if its slot was vacated. Its stream could go on in another slot, stop, and be forgotten after 20 s.
When the slot was used again, or the client moved, the old packet was dated by its release, and passed as new.

**Fix.** A packet that has waited for 10 s, half of that memory, is given up.

**Test.** `TestAPacketHeldBehindAGapIsNotHandedUpAfterLaterOnes`.

**Cost.** None seen: no repair comes that late.
