# A relay that is cut off misses a removal or new rules

**Fixed for chat** by [the gate](the-gate.md). Watching is allowed by [the fault model](../docs/promises.md#the-fault-model): media goes on in a partition.

**Shows.** A removed person watches on beyond a cut, as `TestARemovedPersonWatchesOnBeyondAPartitionUntilItHeals` shows. Chat there followed the old rules (`TestNewRulesHoldBeyondACut`).

**Proof.** That side has the same inputs whether a host has removed Ann, has removed Bo, or has died with the other side. To be right in the first two it must shut both out, and so everybody, in every cut. But media must go on in a cut. The same holds for chat.
The host is told: a removal's reply names those relays as `unreached`.

Refusing only new joins on the smaller side would leave her watching, and lock everybody else out at a reload. [Votes](bug-a-closed-poll-takes-votes-beyond-a-cut.md) can wait, so they are refused there.

**Tried.** Refusing the audience's posts on the smaller side. No rule is then broken there, but no post is taken in any cut, or while most relays are dead. That breaks the promise that a cut-off region carries on, and two tests of it failed. It also does nothing for halves.
