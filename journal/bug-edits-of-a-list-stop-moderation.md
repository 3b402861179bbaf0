# 400 edits of an access list stopped all moderation

**Found by.** A tester of the operator's tools.

**Showed.** Every mute, removal and deletion of a recording was refused, since the meeting had 50,000 rulings.

**Cause.** Each edit leaves up to 128 emptied parts for 90 days, and the limit counted those. So it did the notes on recordings.

**Fix.** It counts, and refuses, only rulings on people.

**What stays.** A new disk still fetches the emptied parts. A shorter life for them would keep tables unlike during an upgrade.

**Test.** `TestSetUpsAndRecordingsTakeNoRoomFromHosts`.
