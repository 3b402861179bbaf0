# A leave never ended during a recording if one relay stayed

**Found by** a tester of the operator's tools. The relay logged `holds=recordings` until the recording was stopped.

**Cause.** A recorder stopped only once two others ran. The hand-over was content with one successor, but waited for the recorder to stop.

**Fix.** A relay that is leaving stops its recorder once the only one that can be chosen runs.

**Test.** `TestALiveRecordingIsHandedToTheOnlyRelayThatStays`.
