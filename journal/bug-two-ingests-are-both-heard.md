# Two `ingest` feeds of one subject were both heard

**Found by** a tester of the clients, on real processes, and on e234fa3c too.

**How it showed.** A main and a backup `ingest` had one token. The audience heard both in 28 of 40 samples. Of two WHIP encoders it heard one.

**Cause.** The rule for backups goes by `feed.Voice.Programme`, which only a WHIP encoder's home set. `ingest` joins as an ordinary client.

**Fix.** Its join says `studio`, and its home then sets that. `program` would not do, since other programs may send different sound under one subject.

That was not enough. Each `ingest` claims the floor by its sound, and the rule follows the floor. A feed that ran 0.6 s behind took it at every pause, and the last words came twice. Now a feed does not claim it from one of its subject that still has sound.
But a film that was started beside a live feed, with one token, would then never be shown. So a feed takes the stage from its subject's earlier one as it begins, as an encoder does.

**What failed.** First a feed only waited a second before such a claim. Feeds that were 1.5 s apart still took turns at each pause.

**Cost.** A backup has the stage up to a second later. Two different programmes need two subjects. The join has a new field, which an older relay ignores: its feed is then heard as before. Feeds that are over a second apart can still take turns where their pauses are digital silence.

**Tests.** `TestOfTwoFeedsOfOneSubjectOnlyOneIsHeard`, `TestOfTwoFeedsOfOneSubjectTheLaterTakesTheStage`, `TestAStudiosBackupTakesTheFloorOnlyWhenTheFirstHasNoSound`.
