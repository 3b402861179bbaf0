# An incomplete recording kept what was muted beyond a cut

**Fixed.** It was not played or exported, but whoever could read a disk or the bucket got it. That took a missing piece from during the mute, or the two minutes before it, and a later ruling on the same source.

**Cause.** The ledger kept only the last ruling. The missing piece might have had the note of an earlier unmute, and might yet come back.

**Fix.** [The history of rulings](recordings-under-the-log.md) shows whether there was one. Recorders also note hosts' sources in the ledger, since a gap could hide that somebody who was sent back became a host.

`TestAMutedVoiceLeavesARecordingThatLacksAPieceOfTheMute` shows it.
