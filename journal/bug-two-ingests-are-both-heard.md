# Two `ingest` feeds of one subject are both heard

**Open.** No fix has been tried.

**Found by.** A tester of the clients, on real processes, and on e234fa3c too.

**How it showed.** A main and a backup `ingest` had one token. The audience heard both in 28 of 40 samples. Of two WHIP encoders it heard one.

**Cause.** The rule for backups goes by `feed.Voice.Programme`, which only a WHIP encoder's home sets. `ingest` joins as an ordinary client.

**What is left.** A join must say that it is a studio's feed. `program` will not do, since other programs may send different sound under one subject. Each `ingest` also claims the floor by its own sound, and the rule follows the floor.

**Test.** `TestOfTwoFeedsOfOneSubjectOnlyOneIsHeard` is expected to fail.
