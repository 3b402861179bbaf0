# After a removal, a relay with a new disk was not ready for up to 6 minutes

**Found by.** A tester of the operator's tools.

**Showed.** One relay of a region of three left the file, and a second restarted with an empty disk. It took joins and saved them, but `/readyz` said "recovering sessions" until 6 minutes after the removal.

**Cause.** It doubted each record of the former cell until the removed relay would vouch for it, and was not ready while it had a doubt.

**Fix.** A doubt that too few members are left to end no longer holds up readiness. The relay still does not count for such a record.

**Test.** `TestARelayWithANewDiskIsReadyThoughItsFormerCellHasLostAMember`.

**Cost.** None.
