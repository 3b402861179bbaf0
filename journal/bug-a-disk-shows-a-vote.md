# A relay's disk shows how a subject voted

**Fixed.** A voter is now a hash under the cluster key, and each item names which key (`activity/ballots.go`). So a rotation gives nobody a second vote: an item takes none once its key is retired. An item names no key while a relay of the last release runs, since that would go by the plain hash. `TestADiskDoesNotShowHowASubjectVoted` showed it.

**Cause.** A vote is saved under a hash of the meeting and the subject, with no key.

**Why it had stayed.** After every relay has restarted, one must still tell a person their own choice, and replace it when they vote again. So whoever has a relay's disk and its key can do the same, by running it.
That leaves a disk without its key. A keyed hash would hide votes from that, but a vote under a key that has been retired can be tied to nobody. Each rotation would give everybody a second vote, and so would a relay of an earlier release. That trades a leak to the operator for wrong totals.

A secret for each meeting, sealed anew at each rotation, would outlast the key. But relays on two sides of a cut would have to agree on it before either takes a vote, and a released relay could still replace no such vote. That was not built.
