# Room for recordings was measured on the wrong volume

**Found by** a tester of the operator's tools, by reading. If `recordings/` is a volume of its own, a recorder filled it without handing over first, and stopped when only the data directory's was nearly full.

**Cause.** It measured the data directory.

**Fix.** It measures `recordings/`, once that is there.

**Test.** `TestRoomIsMeasuredWhereTheRecordingsAre`.
