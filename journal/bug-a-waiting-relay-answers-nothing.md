# A relay that waited to start answered no probe and no reload

**Found by.** A tester of the operator's tools.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| While it waited for a log that it could not read, `/healthz` refused connections. The chart's liveness probe would kill it each minute. | The wait came before any listener. | It serves the probes, as while it waits to join. | `TestARelayThatWaitsForALogAnswersProbes` |
| In that wait, or that to join, `trunkline reload` gave up after 30 s. The relay waited on with the old file. | Signals were read only after the start. | A signal ends the wait. The file gets a reload's checks, and the wait begins again. | `TestARelayThatWaitsToJoinTakesAReload` |
