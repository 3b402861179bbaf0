# After a restore, an author's later posts are hidden for a minute

**Open.** `TestAnExportHasAPostThatFollowsALostOne` shows it.

**Found by** a tester of the operator's tools. Somebody posted after a backup, and again after its restore. The new posts were in no list or export for a minute, and again after each restart. Nothing said so.

**Cause.** A post waits for its author's last, which the restore has lost. That wait begins anew at each start (`advanceOverdue`), and lasts while two relays are away.

**Not tried.** Exporting the posts that wait, once every relay has answered.
