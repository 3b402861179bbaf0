# Two holders that left together lost `recording.ready`

**Found by** a tester of the operator's tools. The receiver was down, the recording had reached the bucket, and a scale-in took both holders. The event never came.

**Cause.** Only a copy says that the event is owed. A chosen holder kept its copy until the receiver had the event. One that is leaving is not chosen, and dropped its copy on the bucket's word alone.

**Fix.** The bucket relieves no holder before the event is taken. A leaver hands its copy on instead.

**Cost.** While the receiver is down, a leave copies the recording though the bucket has it.

**Test.** `owes_an_event` of `TestABucketIsTrustedOnlyOnProof`.
