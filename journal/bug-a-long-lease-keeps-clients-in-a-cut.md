# After one wait for a core, a relay that was cut off kept its clients too long

**Found by.** A tester of [the fix for links on a crowded machine](bug-too-many-relays-lose-their-links.md), on real processes.

**How it showed.** A relay or its neighbour waited 250 ms for a core, and 3 s later the relay was cut off. With trunks of 80 and 90 ms, pictures were back after 3.0 to 3.9 s.

**Cause.** The wait gave links the lease of 1.2 s. A relay said `move` only once its last link had ended, which was 0.8 s later than usual.

**Fix.** A relay that has run steadily for 650 ms and heard nobody says `move`, and counts only itself as its company. That is when short leases would have it do so.
Two or more neighbours must have fallen silent together, since one alone may be waiting for a core. Its links keep their lease, and the first packet takes its word back.
On the tester's four seeds, the slowest moved viewer took 1.8 to 2.3 s, where it had taken 3.0 to 3.5.

**Ruled out.** Ending the links at that moment. On a crowded machine that would bring back the handshakes which the long lease saves.

**Tests.** `silence_test.go` in `internal/backbone/mesh`.

**Cost.** If all of a running relay's neighbours wait for a core for 650 ms at once, its clients start to look for another relay.
The neighbours of a relay that is cut off or hangs still wait out the long lease, and so does a relay with only one neighbour.
