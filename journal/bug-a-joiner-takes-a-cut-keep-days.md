# A new relay took a cut `keep_days` from one that had refused it

**Found by** a tester of recordings, as a lead. A relay started with [a file that ends within that number](bug-a-cut-keep-days.md), and rightly kept the last one. A relay that then joined with only the key went by 3 days, not 365.

**Cause.** Such a relay is given the file's text, and has no earlier number to compare with.

**Fix.** The number in force goes with the text. Earlier releases ignore it.

**Test.** `TestARelayWithNoFileTakesNoKeepDaysThatItsSponsorHasRefused`.
