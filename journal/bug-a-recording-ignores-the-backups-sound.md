# The audience heard the backup encoder, and the recording kept the dead input

**Found by** a tester of the connectors. The first encoder's input became a steady tone. Listeners got the backup's speech, and the `ready` recording had only the tone.

**Cause.** There were two rules. Listeners went by how the packets vary, and recorders by their level.

**Fix.** Both use `feed.Programme`.

**Test.** `TestTheBackupIsRecordedOnceListenersHearIt`.
