# One bad disk stops posts and leaves on sound relays

**Found by** two testers. With one full disk of three, no post was acknowledged. Beside a read-only disk, a sound relay had not left after 420 s. Killing the bad relay cured both, and the status said that all was well.

**Cause.** Only silent relays were passed over, and one with a bad disk still answers. It stayed a stream's saver and heir, an heir of sessions, and a listener that must save which sessions have ended.
Reading found a fifth place: it could be made a voter, also by `recover`, and in a pair no majority could then remove it.

**Fix.** A relay says that its disk fails, or has taken over 2 s, and each of those choices passes it over. The status, a metric and an alert name it.

Such a relay keeps its place in a stream's tree, and the next becomes a replica too. Moving it out would give relays that have not heard another first replica, and reactions could go round twice.

**Cost.** While a small region lacks two sound disks, its records can cross a trunk twice. A relay of an earlier release does not tell of its disk.

**Shown by** `TestADiskThatFailsOrHangsCostsNoMoreThanADeadRelay`, `TestARelayHandsOverBesideDisksThatFail`, `TestARelayLeavesAndReturnsBesideAFullDisk` and `TestAFullDiskIsNotMadeAVoter`.
The third passed without the fix until a session ended in it.
