# Founders waited for the pod that stopped last, and only their logs named it

**Found by** a tester of the operator's tools. After a scale to zero, three pods said `joining the cluster` in `/readyz`, and `trunkline status` said to see the log.

**Cause.** The last pod to stop is the only member, and may have taken rulings after the others left, so they must wait for it. The reason for the wait went only to the log.

**Fix.** `/readyz` and the API give that reason: which relays to start, and the `recover` command if they are gone.

**Not chosen.** To keep a founder a member. It would have to wait for the same pod, and no first region could be scaled to zero.

**Test.** `TestFoundersNameTheRelayThatStoppedLast`.
