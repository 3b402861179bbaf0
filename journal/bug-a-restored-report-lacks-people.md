# A report from a backup of the middle of a meeting did not say that people were missing

**Found by.** A tester of the operator's tools.

**Showed.** The cluster was restored from a backup that was made during a meeting. Whoever had come after the backup was in no row, and the CSV had no `missing` row.

**Cause.** Records that break off were taken for a crash, after which other relays go on writing.

**Fix.** If no relay has written in the minute after records break off, the report says that people may be missing.

**Test.** `TestTheSpreadsheetSaysThatAllRecordsBreakOff`.

**Cost.** It also says so after a long power cut, or a crash from which nobody returns. The records look the same.
