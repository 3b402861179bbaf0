# What was muted beyond a cut stayed in the stored pieces

**Found by** a reading of the manual's caveats. [It was left out of what is played](bug-a-voice-muted-beyond-a-cut-is-recorded.md), but for 1 s after the mute and up to 3 s before an unmute. Whoever could read a disk or the bucket got all of it.

**Causes.** A recorder and a source's home hear of a ruling a little apart, so each end had a second's allowance. A piece's name could cut only the end of a run. And copies merge by union, so a sample that one removed would come back from another.

**Fix.** The allowance goes at each end at which the source has plainly not heard of the ruling. A source that obeys loses nothing. A name can also say from when a run is played, which earlier releases pass over.

What is not played is then erased: the samples keep their numbers, and lose their data. That waits until the recording is `ready`, every relay has answered, and none has anything more, since one might know of an unmute.
With a bucket, only the bucket has every copy's notes. So a holder keeps its copy until it has erased there, and has deleted each earlier piece that has such data.

Erasing makes a wrong mute final. A mute that lapsed during a recording was never noted as over, so that is noted now.
At first only the recorder that had noted the mute did so. A tester of the fix restarted it, and lost a whole voice. A recorder now goes by its copy's notes too: `TestARecorderNotesTheLapseOfAMuteThatAnEarlierOneNoted`.
And only a mute that cannot have lapsed erases: `TestOnlyAMuteThatCannotHaveLapsedErases`.

**What failed.** A relay of the last release played the emptied samples at a mute's edges, so nothing is erased beside one. Erasing just after `ready` renamed pieces under their first reader, so it comes first where it can.

**Cost.** With a bucket, two copies stay on disks while a relay is away. At first nothing was erased from [an `incomplete` recording, or a copy that an earlier release made](bug-an-upgrade-never-erases.md).

**Tests.** `TestAVoiceThatWasMutedBeyondACutLeavesTheDisks`, "forgets a muted voice" in `TestABucketIsTrustedOnlyOnProof`, `TestNothingIsErasedWhileARelayIsAwayThatMayKnowOfAnUnmute` and `TestASourceThatObeysAMuteLosesNothingAtItsEdges`.
