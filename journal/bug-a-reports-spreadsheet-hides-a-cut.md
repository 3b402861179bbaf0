# A report's CSV left out a region, with no word

**Found by.** A tester of the operator's tools.

**Showed.** During a cut, `report.csv` had only the near side's people, each marked complete.

**Cause.** Only the JSON and the page had the report's lacks.

**Fix.** If people may be missing, the CSV ends in a row that says why. One unreached relay does not count, since its clients move.

**Test.** `TestTheSpreadsheetSaysThatPeopleMayBeMissing`.
