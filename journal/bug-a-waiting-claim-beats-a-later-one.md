# A claim to the floor beat one that was made after its `ack`

**Found by.** `TestChangesAroundAFaultAreWhatEverybodySees`, once, while all its processes were stopped for 0.6 s.

**Showed.** Bo resumed and claimed the floor. Ada's claim, on another relay, was acknowledged 2 ms after his. He kept the floor for good.

**Cause.** A claim is acknowledged once it is read, and may then wait for its source's first packet, as after any resume. Unless it waited 400 ms, it was dated at the end of the wait.
The log does not show the dates. It does show that Bo's claim was a new one, sent as his media came up, and the cascade's simulation gives the same outcome.

**Fix.** A claim is always dated when it was read. The threshold is gone.

**A wrong guess, and a sibling.** We first blamed `ago_ms`, which a new claim does not have. But it had the same fault: a restated claim was dated late by the delays of the `ack` and of the restatement.
Both clients now count from when they sent the claim. They also give `after_ms`, the time since the new relay's `answer`, from which the relay knows the earliest that the restatement can have been sent.

**What dates cannot tell.** Two relays order claims that they have not heard of from each other by their clocks, to the millisecond.
A floor that came by voice or by a pin has no request to count from, so it is [restated by its version](bug-an-unasked-floor-is-restated-too-young.md).

**Tests.** `TestAClaimThatWaitedBrieflyUndoesNoLaterOne`, `TestARestatedClaimCountsFromItsRequestHoweverLateTheAck`, `TestARestatedClaimIsNoYoungerForHavingBeenDelayed` and `web/test/claim-date.test.js`.

**Cost.** `take_floor` has one more optional field, which an older relay ignores. A restated claim is now dated about a round trip early.
So if the original was lost with its relay, it can lose to a claim that was made that shortly before it.
