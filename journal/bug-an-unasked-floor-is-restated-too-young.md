# A floor that came by voice or by a pin can be restated as younger than it is

**Open.**

**Found by.** The fix for [a claim that beat a later one](bug-a-waiting-claim-beats-a-later-one.md).

**Shows** only in a test of the client so far. A speaker hears late that it has the floor, somebody else claims it meanwhile, and the speaker's relay fails before it says so. The speaker's restatement then takes the floor back.

**Cause.** With no request of its own, a client counts from the `floor` that named it. `after_ms` makes up for as much delay as the new relay's `answer` had, and no more.

**Left to try.** Put the claim's version in `floor`, have the client give it back, and restate the claim with that version.

**Tests.** `TestARestatedFloorThatCameUnaskedIsNoYoungerForALateNotice`, which is expected to fail.
