# Records of visits were lost while the log had no reader

**Found by.** A tester of the operator's tools, in [the fix for a blocked log](bug-blocked-log-stops-the-relay.md).

**Showed:** with standard error on a named pipe, five visits that ended while its collector was restarted left no record, and no `dropped=`.

**Cause:** the log's writer took every error but a full disk for final. A named pipe can get another reader.

**Fix:** no line is given up while the relay runs. It cannot know whether a reader will come, so one that stops waits half a second for a broken log, and then exits 1.

**Test:** `TestVisitsWaitForTheLogsNextReader`.

**Cost:** a relay whose log is gone for good holds 64 MiB, and then refuses new sessions.
