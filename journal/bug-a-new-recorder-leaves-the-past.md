# A new recorder left the past uncopied for 15 s

The recorded check of the promises lost three recorders' disks within 10 s. The recording was `ready` with 20 s of 34, and the host had been told of two copies.

**Cause.** A new recorder left the past to two others, even if they were in one region. Copies were counted by who was writing.

**Fix.** It copies at once, and counts when it has. If the past is lost all the same, the [account](the-account-of-a-recording.md) says so.

**Cost.** A short fault now starts a copy of the past, behind live media. The wait was there to [spare starved relays that](copies-of-a-recording.md).

**Test.** `TestANewRecorderCopiesThePastAtOnce` and `TestARecordingThatHasLostItsPastSaysSo`.
