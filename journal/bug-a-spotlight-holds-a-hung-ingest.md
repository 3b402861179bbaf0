# In a spotlight, or if it is quiet, a dead `ingest` keeps the floor from its backup

**Open.** Found by a tester of [the backup's fix](bug-two-ingests-are-both-heard.md), on real processes.

**How it shows.** With a host's spotlight on the studio, the stage stays on a feed whose encoder has stalled for 10 s, and on one whose machine hangs for 15 s. The sound moves to the backup in a second. Without the spotlight the stage does too.
A programme under about -34 dBFS, or with no sound, waits with no spotlight too: 20 s after a crash, and 36 s after a hang.

**Mended on the page,** which shows the other feed once the floor's has no picture. The recorder, WHEP and the Go client follow the floor.

**Cause.** A pin prefers the named camera unless it yields, and only a WHIP encoder's [does](bug-a-spotlight-turns-the-backup-off.md). An `ingest` gets the floor only by loud sound, which a pin overrules.

**Not chosen.** Yielding at a second with no sound would change the stage at every silent pause of two feeds that are not in step. Yielding with no picture misses a stalled encoder, since `ingest` repeats its last.

**What is left.** `ingest` must tell its home that its input has stalled.

**Test.** `TestAFeedInTheSpotlightThatHangsGivesWayToItsBackup` is expected to fail.
