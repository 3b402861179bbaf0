# A reload took a half-written file

**Found by.** The review of the release at cb3363e.

**Showed:** a cluster file that was cut before its trunks failed `trunkline check`. A relay took it up, and closed every trunk.

**Cause:** only the command had the rule that each region needs a trunk.

**Fix:** the rule is in `config`, and a reload applies it. A file can also be cut between two trunks, so a reload refuses one that drops a relay or a trunk without raising the epoch.
Adding under one epoch stays allowed: the whole file must be able to follow a cut one.

**Test:** `TestAReloadRefusesAFileThatLacksItsTrunks`.

**Cost:** the epoch, which the manual always asked for, is now needed for a removal. A file with a raised epoch that is cut at a place where it is valid cannot be told from a whole one. `trunkline status` shows it.
