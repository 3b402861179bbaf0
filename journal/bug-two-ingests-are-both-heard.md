# Two `ingest` feeds of one subject are both heard

**Open.** Three fixes were tried on real processes, and taken back. Each lost speech, which is worse than an echo.

**Found by.** A tester of the clients, on real processes, and on e234fa3c too.

**How it showed.** A main and a backup `ingest` had one token. The audience heard both in 28 of 40 samples. Of two WHIP encoders it heard one.

**Cause.** The rule for backups goes by `feed.Voice.Programme`, which only a WHIP encoder's home sets. That rule follows the floor, and each `ingest` claims the floor by its own sound.

**What was tried.** The home set `Programme` for a join with `studio`. Feeds that were in step were then heard once.

| Rule | What broke |
|---|---|
| A feed that has not just begun to speak waits a second before it takes the floor from its own subject | Feeds 1.5 s apart took turns at each pause. |
| It never takes the floor from one that has any sound, and the later takes it as it begins | A backup whose input only hissed silenced the programme for good, also in the recording. |
| The first rule, and a feed that was loud in the last second is heard before a faint one | A backup with bars and tone took the floor at the first pause, and silenced the programme for good. Feeds 2.3 s apart lost 5 of 43 s of speech. |

**What is left.** A level cannot tell a programme from a dead input, and every change between two feeds that are not in step skips or repeats words. The operator would have to say which feed is the backup.

**Tests.** `TestOfTwoFeedsOfOneSubjectOnlyOneIsHeard` is expected to fail. `TestAStudioIsHeardBesideALoudToneOfItsSubject` guards the next attempt.
