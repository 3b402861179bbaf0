# A deletion under a mistyped name succeeded, and deleted nothing

A tester of the operator's tools deleted a recording of `all-hands` under `All-Hands`. The command exited 0.

**Cause.** A deletion never looked for its recording, since the copies may be out of reach.

**Fix.** It gets 404 if the ledger, every relay and the bucket say within half a second that there is none. In any doubt it is ruled as before.

**Test.** `TestADeletionStopsARecordingWhoseStartWasRepeated`.
