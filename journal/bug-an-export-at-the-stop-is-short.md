# An export right after the stop lacked the last seconds

A tester of the fixes exported as soon as the webhook said `recording.ready`, on a relay where somebody had been watching. The file had 6 s of 12, with status 200.

**Cause.** A relay kept a recording's index for a second. That of a live one ends about 5 s early, since those pieces may yet be repaired.

**Fix.** An index is outdated by any start or stop, and is not kept while the recording is finishing. An export waits for that to end.

**Test.** `TestARecordingThatWasWatchedLiveIsWholeWhenTheWebhookSaysSo`.
