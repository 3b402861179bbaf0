# In a spotlight, or if it is quiet, a dead `ingest` keeps the floor from its subject's other feed

**Open.** Found by a tester of [an attempt at backups](bug-two-ingests-are-both-heard.md), on real processes.

**How it shows.** With a host's spotlight on the studio, the floor stays for 15 s on a feed whose machine hangs, and for 10 s on one whose encoder stalls. With a programme under about -34 dBFS it stays for 20 to 36 s, with no spotlight.
The page shows the other feed once the floor's has no picture. The recorder, WHEP and the Go client follow the floor.

**Cause.** An `ingest` gets a held floor only by loud sound, which a pin overrules. A pin prefers the named camera unless it yields, and only a WHIP encoder's [does](bug-a-spotlight-turns-the-backup-off.md).

**What was tried.** A studio's camera yielded after 3 s with no picture, and its subject's other feed took the floor from one that yielded or had lost its connection. That mended a crash and a hang. But every change of relay loses a connection, so a plain drain gave the stage to a standby slate, for good if the programme was quiet. It was taken back.

**What is left.** Wait out a failover, and give the floor back afterwards. For a stalled encoder, `ingest` must also tell its home, since it repeats its last picture.

**Test.** `TestAFeedInTheSpotlightWhoseEncoderStallsGivesWayToItsBackup` is expected to fail.
