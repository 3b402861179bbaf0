# Erased posts returned from a relay that was away for a week

**Found by.** A tester of the operator's tools.

**Showed.** A relay left, the meeting's activity was erased, and nine days later the others had new disks. The relay returned while the meeting was in use, and its posts were back for good.

**Cause.** The erasure had expired with the rest, and new disks do not learn what was trimmed. A meeting expired only by its newest record.

**Fix.** Records have expired if none followed them for 7 days, whatever came after. An erasure or a deletion expires only by such a gap, so the dates alone show it (`activity/expiry.go`). A board leaves those records out at once, and replicas trim them.

**Not chosen.** Keeping erasures for longer. Some disk is always older, and deleted or expired items would still return.

**Cost.** Lists begin again when a record comes that is over 7 days old.

**Tests.** `TestAnOldDiskBringsNothingBackThoughItsErasureHasExpired`, `TestAMeetingThatIsWrittenToEachWeekKeepsAll`.
