**Fix.** The feeds now have [a fixed order](bug-two-ingests-are-both-heard.md), and the one on air takes the floor from the others, so the floor always comes back. One that is out of reach is waited for 1.5 s, which covers a failover. A pin prefers the one on air.
`ingest` needs no message for a stalled encoder: its repeats keep their timestamp, and the home counts only media that moves on.

On real processes, a quiet programme was stopped at its encoder, stopped at `ingest`, and killed. The recording had the backup's picture and sound 1.4 to 1.6 s after the last sound each time, and both feeds for at most 0.2 s at a return.

**Tests.** `TestAFeedInTheSpotlightWhoseEncoderStallsGivesWayToItsBackup`, and `TestABackupIsOnAirOnlyWhileTheMainFeedFails`.
