# Backups of relays that were stopped in turn lack the rulings

**Found by** a tester of the operator's tools, who stopped, copied and started four joined relays in turn. After a restore of all, removals and recordings were gone.

**Cause.** Such a relay leaves when it stops, and it dropped from its disk what it had handed over.

**Fix.** A leaver keeps its rulings and recordings on disk. Its log no longer claims to have them whole, so they only merge in if it returns.

**Shown by** `TestBackupsOfRelaysThatLeftInTurnHaveTheRulings` and `TestARelayThatLeavesKeepsItsCopyForABackup`.
