# A failed write counted as a saved copy of the webhook events

**Found by** a review of the design, from reading.

**How it showed.** In a test of three relays, one is cut off and the second's disk fails. A meeting passes while the receiver is down. The second restarts, and makes a majority with the third. The meeting is never reported.

**Cause.** So that events would not wait for disks, a relay confirmed the outbox after a failed write, or after half a second. The reporter then trimmed the facts.

**Fix.** A relay now says which version its disk has, and whether that fails or hangs. Such a relay counts as a dead one, for votes, copies and hand-overs, unless every relay has the outbox. Then nobody who lacks it can be outvoted, so the events are posted, and their facts are kept.
Waiting for disks in that case too would be worse: a lone relay with a full disk would post nothing, and lose all at its restart.

**Test.** `TestAFailedWriteIsNoCopy`.

**Cost.** Events wait while failing disks and missing relays together are a majority.
