# An incomplete recording keeps what was muted beyond a cut

**Open.** It is not played or exported, but whoever can read a disk or the bucket gets it. The author of [the erasure](bug-a-muted-voice-stays-in-stored-pieces.md) listed this.

**Why it stays.** A missing piece may have the note of an unmute, and may yet come back with a relay or from a backup. To erase without it could destroy what was rightly said.
Nor does a mute from before the start erase, since it may have lapsed. A copy that an earlier release made is left as it is too, also during an upgrade. To delete the recording removes all of it.

`TestAMutedVoiceLeavesAnIncompleteRecording` shows it.
