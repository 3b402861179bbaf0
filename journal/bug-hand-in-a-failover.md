# A failover put a hand last, or left it up on somebody who was on stage

**Found by.** The review of the release at cb3363e.

**Cause.** A hand was dated by its connection, and a join's `raised` was believed though its sender had not heard of the ruling.

**Fix.** The session saves the hand's date, and whether it was raised from the audience. A restated hand gets that date back, or drops if its owner can now send.
A client's own word for the date was rejected, since it could jump the queue.

**Cost.** One write to the session for each change of a hand. [The ack waits for it](bug-hand-loses-its-place-with-no-majority.md).

**Tests.** `TestAHandKeepsItsPlaceThroughAFailover`, `TestAHandDropsIfItsOwnerCameOnStageDuringAFailover`.
