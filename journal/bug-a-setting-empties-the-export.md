# A setting in the next meeting emptied the last one's export

**Found by** a tester of the promises. After an ending, a host turned approval on. `GET /activity` and the spreadsheet then had no items.

**Cause.** They took the last generation with any record, and rules are records.

**Fix.** Both read back until a generation has an item.

**Test.** `TestAMeetingWithOnlyRulesDoesNotReplaceTheExport`.
