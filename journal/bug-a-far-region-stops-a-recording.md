# A region beyond a cut stopped the recording of a full meeting

A tester of recordings cut the trunk between two equal regions for 375 s, with everybody in the east. At the heal the recording stopped, and was cut back to 325 s of 396.

**Cause.** The west's recorder saw nobody for 5 minutes, and half of the cluster counted as most. Its stop was a ruling like a host's, and the earliest end counts.

**Fix.** Such a stop is marked as an abandonment. A recorder that has seen somebody in the last 4 minutes answers it with a start of the same id, and runs on meanwhile. Its end cuts nothing off. Half of the cluster, cut off from the recording's region, no longer gives up at all.

**Not chosen.** A strict majority is not enough, since the people can be in the minority. To need every relay would let one dead relay keep a recording going.

**Cost.** Where an empty majority has given up, the webhook hears `recording.ready` early and again later, and clients can see the recording off for a moment at the heal.

**Test.** `TestRecordersBeyondACutDoNotStopTheRecordingOfAFullMeeting`, and `TestOnlyAHostsLatestStopCutsARecording`.
