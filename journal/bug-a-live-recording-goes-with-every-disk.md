# A live recording went with every disk, though the bucket had its pieces

**Found by** a tester of the operator's tools. Every relay lost its disk during a recording, with no backup from after its start. It was not listed, and could not be exported.

**Cause.** The bucket got its `recording.json` at the stop. Without that or the ledger, nothing said which cluster had made the pieces, or which tokens may open them.

**Fix.** `start.json` goes into the bucket with the first piece. Earlier releases do not read it. A relay that is asked for such a recording, and hears from every relay that none has a copy, [takes the pieces in](bug-a-restored-recording-is-ready-and-short.md) and writes the record. A copy that turns up later is merged into that.

**Cost.** One more object for each recording. Nothing tells its silences from its losses, so both are `missing`, as is all after its last piece. No webhook event is sent.

**Tests.** "has an orphan" in `TestABucketIsTrustedOnlyOnProof`. `TestTheWebhookHearsOfARecordingThatOnlyTheBucketHas` is marked as expected to fail.
