# A relay that returns or leaves reads old rulings

**Found by** [the outside check](twelfth-check.md) in `members-new`. A listed relay had left, and started with an empty disk. A second later it denied an acknowledged removal, and took a write on a stale version.

**Cause.** Replicas gave a meeting's rulings to any relay that asked. That then relied on pushes, which nobody sends to a relay that is no member yet. Whole partitions had this guard, and single meetings did not.

**Fix.** A replica does not answer one that it knows to be no member, and a relay that waits to be taken back counts no answer.

The next run showed the other end. For the last 0.3 s of a leave, others knew that the relay had left and it did not. Its API now refuses all about meetings once its data is handed over.

**Shown by** `TestARelayThatHasLeftKnowsNoMeetingUntilItIsTakenBack` and `TestALeaverStopsAnsweringForMeetingsWhileItIsStillAMember`.
