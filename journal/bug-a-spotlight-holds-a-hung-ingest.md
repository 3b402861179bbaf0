# In a spotlight, or if it is quiet, a stalled `ingest` keeps the floor from its backup

**Open in part.** Found by a tester of [an attempt at backups](bug-two-ingests-are-both-heard.md), on real processes.

**How it showed.** With a host's spotlight on the studio, the stage stayed for 15 s on a feed whose machine hung, and for 10 s on one whose encoder stalled. With a programme under about -34 dBFS it stayed for 20 to 36 s, with no spotlight.

**Cause.** An `ingest` got the floor only by loud sound, which a pin overrules. A pin prefers the named camera unless it yields, and only a WHIP encoder's [did](bug-a-spotlight-turns-the-backup-off.md).

**Mended for a crash or a hang.** A studio's camera yields after 3 s with no picture. Its subject's other studio takes the floor from one that yields or has lost its connection.

**Cost.** A feed that only changes relay can lose the stage to its backup.

**What is left.** If only its encoder stalls, `ingest` repeats its last picture until it gives up after 10 s. It would have to tell its home of the stall. Yielding at a second with no sound was not chosen: it would change the stage at every silent pause of two feeds that are not in step.

**Tests.** `TestAQuietBackupTakesTheFloorFromAFeedThatHasHungOrDied`. `TestAFeedInTheSpotlightWhoseEncoderStallsGivesWayToItsBackup` is expected to fail.
