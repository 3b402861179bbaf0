# A browser listed an ended source for 5 s after a move

**Found by.** A tester of the two clients.

**Seen.** A camera was turned off while its viewer changed relay, and stayed listed for 5.1 s.

**Cause.** The library kept for 2 s what a `full` list left out. That dated from when relays sent `full` at once. They now wait until the list is whole, so the two waits added up.

**Fix.** The library's wait is gone: `full` replaces the list, as the protocol says and the Go client does. The same case takes 3.1 s, of which 2.5 s are the relay's wait for senders that are moving too.

**Test.** "sources outlast a change of relay until the next has listed all", in `web/test/logic.test.js`. It replaces the test of the wait.

**Cost.** The tile of a sender who is still between relays at `full` goes, and comes back with them.
