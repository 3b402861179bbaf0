# A floor that came by voice or by a pin was restated as younger than it was

**Found by.** The fix for [a claim that beat a later one](bug-a-waiting-claim-beats-a-later-one.md).

**Showed** in a test of the client, and then on real relays with a line that holds notices up. A speaker heard late that it had the floor, somebody else claimed it meanwhile, and the speaker lost its relay before that said so.
The speaker's restatement then took the floor back.

**Cause.** With no request of its own, a client counted from the `floor` that named it. `after_ms` makes up for as much delay as the new relay's `answer` had, and no more.

**Fix.** `floor` has the claim's version, and both clients give it back. The relay restates the claim with that version, so it loses to whatever the original would have lost to.
The version is the client's word, so it is capped at 10 s ahead of the relay's clock, or just above the newest claim.

**What failed.** The first cap was the relay's own date. A relay that was new to the meeting then lowered a version from a fast clock, and an earlier claim won.

**Ruled out.** Giving the version back for a claim that was asked for. Its age is right, and orders it among wrong clocks too.

**Tests.** `TestARestatedFloorThatCameUnaskedIsNoYoungerForALateNotice` and `web/test/claim-date.test.js` for the clients, and `restated_floor_test.go` in the cascade.

**Cost.** One optional field in `floor` and in `take_floor`. With a relay or client of an earlier release, the age alone counts, as before.
If such a floor and another claim were made on the two sides of a cut, and the speaker then moves across it, the relays' clocks order them. If those are wrong, its voice or the pin claims the floor again.
