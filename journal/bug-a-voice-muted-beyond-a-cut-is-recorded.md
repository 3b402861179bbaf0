# A voice that was muted beyond a cut is in the recording

**Open.** A host mutes somebody whose relay is beyond a cut. The reply names that relay as unreached, and its side hears the voice until the cut heals.
A recorder there takes the voice down, and the copies are merged. So everybody who watches the recording hears it.

**Cause.** That recorder cannot know of the mute. But a merge is a plain union, and by then the mute is known.

**What to build.** The index should leave out a source's samples from a mute's date until its end. The ledger has only the last ruling on a microphone, and a piece names no participant, so the recording needs its own record of both.
Deleting the samples would be wrong, since the dates come from two sides' clocks, and `recording_whole` may be owed to those who heard the voice.

`TestAVoiceThatWasMutedBeyondACutIsNotRecorded` shows it.
