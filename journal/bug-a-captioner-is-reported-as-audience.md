# The report gave a captioner the role `audience`

**Found by.** A tester of events, in `report.csv`.

**Cause.** A visit took its role from the standing, in which a captioner is part of the audience.

**Fix.** It takes the token's role for a captioner who is not on stage.

**Test.** `TestAReportHasThoseWhoStayedThroughItsDeletion`.
