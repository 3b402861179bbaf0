# A misspelt region in a staff list silently got the first relay

**Found by.** The review of the release at cb3363e.

**Cause:** no match fell through to the default for an empty cell.

**Fix:** it is an error of that row, which names the regions. With `--url` the column is not read.

**Test:** `TestLinksForAListAsPeopleSaveIt`. **Cost:** a list whose `Region` column means something else needs `--url`, or another heading.
