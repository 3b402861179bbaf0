# A recorder's start could deadlock its relay

**Found by** the full test run, which hung. No release has it: it came with [the fix for a voice at a cut](bug-a-cut-takes-half-a-second-of-a-recorded-voice.md).

**Cause.** A starting recorder asked the moderation store for the date while it held the recording service's lock. That store tells the service of each ruling under its own lock.

**Fix.** The date is read first, and the lock's comment gives the order.

**Test.** `TestARecorderStartsThoughARulingComesWheneverItAsksTheStore`. In real use it takes a ruling within a few microseconds of a recorder's start, so the test's store tells of one each time it is asked anything.
