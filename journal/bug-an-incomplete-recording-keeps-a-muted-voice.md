# An incomplete recording can keep what was muted beyond a cut

**Open.** It is not played or exported, but whoever can read a disk or the bucket gets it. That takes a missing piece from during the mute, or the two minutes before it, and a later ruling on the same source. The author of [the erasure](bug-an-upgrade-never-erases.md) listed this.

**Why it cannot be known.** The ledger keeps only the last ruling. The missing piece may have the note of an earlier unmute, and may yet come back with a relay or from a backup. To erase without it could destroy what was rightly said.
Any gap may likewise hide that somebody who was sent back became a host, and a mute that is a day old may have lapsed. To delete the recording removes all of it.

`TestAMutedVoiceLeavesARecordingThatLacksAPieceOfTheMute` shows it.
