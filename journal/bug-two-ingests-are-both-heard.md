# Two `ingest` feeds of one subject were both heard

**Found by** a tester of the clients, on real processes, and on e234fa3c too.

**How it showed.** A main and a backup `ingest` had one token. The audience heard both in 28 of 40 samples. Of two WHIP encoders it heard one.

**Cause.** The rule for backups goes by `feed.Voice.Programme`, which only a WHIP encoder's home set. `ingest` joins as an ordinary client.

**Fix.** Its join says `studio`, and its home then sets that. `program` would not do, since other programs may send different sound under one subject.

That was not enough. Each `ingest` claims the floor by its sound, and the rule follows the floor. A feed that ran 0.6 s behind took it at every pause, and the last words came twice. Now a feed that has not just begun to speak waits a second before it takes the floor from its own subject. So the floor settles on the feed that is ahead.
Since [its faint sound passes too](bug-ingest-loses-quiet-passages.md), a feed that has been loud in the last second is heard before one that has not.

**What failed.** For a while a feed never claimed the floor from one that had any sound, and the later took it as it began, as with encoders. That ended all taking of turns. But a tester showed that a backup whose input only hissed then silenced the programme for good, also in the recording. An echo is the lesser harm.

**Cost.** A backup whose main stops in mid-sentence has the stage up to a second later. The floor's one move to the feed that is ahead can skip a third of a second. Feeds that are over a second apart take turns at pauses. Two different programmes need two subjects. The join has a new field, which an older relay ignores: its feed is then heard as before.

**Tests.** `TestOfTwoFeedsOfOneSubjectOnlyOneIsHeard`, `TestAStudiosBackupThatTrailsTakesTheFloorOnlyWhenTheFirstFallsSilent`, `TestAStudioIsHeardFromItsFirstWordBesideABackupThatOnlyHisses`.
