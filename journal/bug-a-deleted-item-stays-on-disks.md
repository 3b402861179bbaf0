# An item that a host deletes stays on the relays' disks

**Open.** A review of the manual's caveats counted it as a bug.

**Shows.** The item is in no list or export. Somebody with a relay's disk can read it, and test how a subject voted, until the meeting's activity is erased or expires. `TestADeletedItemLeavesTheDisks` shows it.

**Cause.** Copies of a stream merge by union, so its bytes never change, and only its start can be trimmed. A voter's hash has no key, since a change of keys would give everybody a second vote.

**Not tried.** Each replica could blank the text in place. A relay that fetched those bytes before the deletion would show a blank item, and each deletion would rewrite a log of up to 256 MiB.
