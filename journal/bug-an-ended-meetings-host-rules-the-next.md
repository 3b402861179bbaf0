# A host of an ended meeting ruled the next one, and a session outlived its ending

**Found by.** A tester of events (the rulings), a tester of the clients (the renewal), and later testers of the promises and the core (kept rulings, a browser that was offline).

**Showed.** A meeting was ended on one side of a cut. On the other its co-host went live and removed somebody, and a browser renewed its token. After the heal the next meeting's rehearsal was on air, the person was refused, and the browser was a speaker in it.
People of the next meeting who had joined beyond the cut kept the last meeting's mutes and places on stage.

**Cause.** "Before the ending" went by dates: the ruling's, and the newest token's. `Standing.Keeping` took a ruling that an ending had set aside for one that had lapsed.

**Fix.** An *entry* is the date and generation of the token with which a session began. The session keeps it through renewals and, in its resume token, through resumes. Each host's ruling carries it. One predicate, `table.over`, judges tokens, sessions and rulings.
A register holds one ruling, so a void one could have displaced the next meeting's. A relay that knows the ending raises that one above it.

**Rejected.** Ordering rulings by the generation that their relay knew. The next meeting's host beyond the cut, and the API there, would lose to earlier rulings.

**Tests.** `TestRulingsBeyondACutBelongToTheirHostsMeeting`, `TestANewTokenCarriesNoSessionThroughAnEnding`, `TestARulingKeepsItsEntryBesideACopyThatAnEarlierReleaseHasStripped`.

**Cost.** About 13 bytes in a host's ruling and in a resume token, where earlier releases ignore them. Those releases drop them, so the fix is whole once all relays run it. A resume checks its token's signature once more.
If hosts of both meetings rule on one person on the same side of the cut, the later ruling still replaces the earlier.
