# `links` said that a region with no listed relay did not exist

**Found by.** A tester of the operator's tools.

**Showed.** With `relays: []` in west, its people got `there is no region "west"`. If the file listed no relay at all, each row of the list was blamed.

**Cause.** It searched the layout of relays, which leaves such regions out, and checked the file once for each row.

**Fix.** It searches the declared regions, and asks for `--url`. A file with no relay is refused once.

**Test.** `TestLinksAskForAURLWhereTheFileListsNoRelay`.
