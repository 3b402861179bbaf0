# An ending or an erasure gave no room back

**Found by.** A tester of the limits.

**Showed.** With 65,536 streams of visits, each deletion of a report got 503, and new meetings had no records. After 50,000 rulings and an ending, the next meeting's host could remove nobody.

**Cause.** An erasure is a stream itself, and spent streams counted too. The limit on rulings counted every line under the name.

**Fix.** A stream of up to 24 bytes, which is spent or holds only an erasure, takes no place, in visits and activity alike. Only rulings above the last ending count.

**Rejected.** One stream for all of a relay's erasures. Earlier releases would not read it.

**Tests.** `TestAnErasureMakesRoomForAStream`, `TestAnEndingGivesAMeetingItsRoomBack`.

**Cost.** A relay can know four times as many streams. An ended meeting's rulings stay in memory until they expire, since they still decide who may watch its recordings.
