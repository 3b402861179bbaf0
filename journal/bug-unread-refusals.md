# A third of "port unreachable" answers were never read

**Found by.** The review of the release at cb3363e.

A socket whose send buffer is full gets a fresh outlet on the same address. Linux gives an ICMP error to any socket of such a group, by a hash of the peer's address, and the filter that steers packets has no say.
Only the main socket and the bell were read. So for a third of its neighbours a relay learned of a crash only by silence.

`Refusal` now reads the outlet too. Connecting the outlet would keep errors from it, but would also fix a wildcard socket's source address.

**Cost.** One more system call for each turn, once there is an outlet. An error there does not wake the loop, and waits for its next turn.

**Test.** `TestNoRefusalIsLostWithARenewedOutlet`.
