# A former connection retires a session

**Found by.** The [eleventh](eleventh-check.md) and [twelfth](twelfth-check.md) checks, in `hop-disks`.

**Showed.** A client was cut off from its session's cell, and resumed on the cell's side. Its first connection stayed open, and the second ended before the cut healed.
After the heal, its token alone got `no_quorum` or `ended`, though the cell had its latest view.

**Cause.** After 5 s the first connection's relay copies the session beyond the cut, and sets the record's retired bit. That bit did not say which holder set it, so it also voided a later holder's writes.

**Fix.** A second bit names the holder's incarnation. A record is spared if both its last write and the resume's token are of a later one than the last that retired it.
The write alone is not enough: a resume with an earlier token writes the old view back under a later incarnation, and that token must still find nothing after the heal.

A resume that its client had given up did the same, and has the live one's incarnation. So a resumed session now leaves a cell that is out of reach only once its media is up.

**A wrong guess.** We expected two steps of upgrade. But the plain bit is still set, and with no name beside it, it voids the record as before. So the fix holds once the relays concerned are upgraded.

**Cost.** One more bit for each session that is saved again in an outage.

**Tests.** `TestAConnectionThatWasLeftBeyondACutRetiresNoLaterView` and `TestAResumeThatWasGivenUpBeyondACutRetiresNoLaterView` failed before.

**Since then** [no session is saved away from its cell](bug-an-earlier-token-beyond-a-cut.md). Only a move from relays that have left sets these bits.
