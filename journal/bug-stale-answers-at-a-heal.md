# For a moment after a heal, answers lack what the other side acknowledged

**Open.** `TestNoRelayAnswersWithoutAMinoritysRulingOnceACutHasHealed` shows it for rulings. The export has no test.

**Found by** the recorded check, on a relay that had restarted with an old disk. A tester of the promises then saw it at a plain heal: for about 0.3 s, `GET .../removed` denied a removal and named nobody `unreached`. An export lacked a question as the only two relays that had it restarted.

**Cause.** By reading, `unreached` says who has no path now, and not with whom the relay has caught up. In an export's round, a relay names only what it has written since its own start.

**Not tried.** Asking every relay in reach for the register's version at each read, as `GET /generation` does. Naming the streams of earlier starts in a round.
