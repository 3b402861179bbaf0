# The recorder reordered two slots' packets, and blamed the relay

**Found by.** A run of `members-founded` on two cores, which broke `ordered_once` for three packets as a stream moved to another slot. The record has them in order at the client's socket.

**Cause.** pion has a reader for each slot, and the record had the order in which those ran.

**Fix.** Each packet is numbered at the socket, and recorded in that order. So the readers can no longer hide a relay's disorder across slots either.

**Test.** `TestPacketsAreRecordedInTheOrderOfTheSocket` failed before, in both directions.
