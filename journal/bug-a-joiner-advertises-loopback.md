# A relay joins at 127.0.1.1, and hangs

**Found by** a tester who followed the walk on Debian, whose `/etc/hosts` gives a machine's own name that address. The relay was admitted, stayed `joining`, and named no cause.

**Cause.** Only the file's relays were checked for this.

**Fix.** A joiner gets the same check, if any listed relay or any address of `--join` is not loopback. It exits with 2.

**Shown by** `TestARelayWhoseNameIsLoopbackDoesNotJoinOtherMachines`.
