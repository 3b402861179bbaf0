# A live recording went with every disk, though the bucket had its pieces

**Found by** a tester of the operator's tools. Every relay lost its disk during a recording, with no backup from after its start. It was not listed, and could not be exported.

**Cause.** The bucket got its `recording.json` at the stop. Without that or the ledger, nothing said which cluster had made the pieces, or which tokens may open them.

**Fix.** `start.json` goes into the bucket with the first piece. Earlier releases do not read it. A relay that is asked for such a recording, and hears from every relay that none has a copy, [takes the pieces in](bug-a-restored-recording-is-ready-and-short.md) and writes the record. A copy that turns up later is merged into that.

**Cost.** One more object for each recording. Nothing tells its silences from its losses, so both are `missing`, as is all after its last piece.

**The webhook** heard nothing of it, since only a holder told it. Now the relay that finishes it does, as does any that finds a noted recording with no copy and no record. The ledger keeps whether it has heard.
Nobody need ask: the sweep lists each meeting of the bucket a minute after a start, and after each stop the first four relays in reach list that meeting. With only the first, that could be a recorder which had just been lost.

**Tests.** "has an orphan" and "tells of an orphan" in `TestABucketIsTrustedOnlyOnProof`, and `TestTheWebhookHearsOfARecordingWhoseCopiesAreLostAtItsStop`.
