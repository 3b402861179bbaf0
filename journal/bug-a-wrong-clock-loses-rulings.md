# A wrong clock lost acknowledged rulings

**Found by.** The review of the release at cb3363e.

Peers dropped a ruling as expired and still confirmed it. One start with the clock a year ahead erased every ruling from the disk.

**Cause.** Each relay trusted its own wall clock, both to date rulings and to erase them.

**Fix.** Messages carry their sender's date, and a relay goes by the median of its own and the last eight that it heard. An expired ruling is not confirmed.
It is set aside, stays on disk, and comes back if the date does. It is erased after a week of running.

**Tests.** `ledger/date_test.go`, and `TestRulingsThroughLongOutagesReloadsAndWrongClocks`.

**Cost.** Seven bytes a message. A relay that never runs for a week never erases a ruling. [Most clocks far ahead](bug-clocks-far-ahead-suspend-rulings.md) have a page of their own.
