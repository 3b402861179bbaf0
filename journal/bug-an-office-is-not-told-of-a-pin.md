# Viewers in an office were not told of a pin

**Found by.** A tester of the promises.

**Showed.** They had the right picture, and a `floor` with no `pinned`, if the relay that fed the office had no client of that meeting.

**Cause.** The ledger tells a relay only the pins of meetings that it serves.

**Fix.** Feeding a meeting to an office counts as serving it.

**Test.** `TestAnOfficeIsToldOfAPinWhicheverRelayFeedsIt`.
