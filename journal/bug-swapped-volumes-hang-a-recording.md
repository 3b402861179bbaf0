# A recording never became ready after its holders had swapped volumes

**Found by** a tester of the promises. Nor was a lost copy made again.

**Cause.** A copy lists the other holders. On another's volume a relay found itself among them, and waited for an answer to a question that it never asks.

**Fix.** It takes itself off that list at a start.

**Test.** `TestARecordingIsReadyThoughItsHoldersHaveSwappedVolumes`.
