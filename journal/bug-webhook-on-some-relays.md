# The manual asked for `webhook` on over half of the relays, and all need it

**Found by.** A tester of the operator's tools.

**Showed.** A relay that had not been restarted since `webhook` was added reported none of its meetings. If it was the first in the file, no relay reported.

**Cause.** The sentence came with [the reporter's ballots](bug-webhooks-lost-in-a-cut.md), and counted only them. A relay without the key has always sent no nudges, and has no address to post to.

**Fix.** The manual says every relay, as it does of the whole cluster file. No code changed, so there is no test.

**Rejected.** Having `status` compare the key. The manual's rolling restart waits for `status` after each relay, and would never end.
