# Under a quota, a trunk was taken for half of its capacity

**Found by.** The simulator's sweep, as `harsh/1880`. That seed no longer showed it, but its scenario did on another.

**How it showed.** Under a quota of 71%, a trunk of 3.45 Mbps with a queue of 20 ms was estimated at 1.56 Mbps for 2 s, and a stage stood for over 3 s.

**Cause.** Random loss raised a doubt, and the quota stopped the relay in the middle of a probe's tail. Both parts overflowed the queue, which ran empty in between. The rate between the losses counted that idle time.

**Fix.** On a link that spaces packets out, a tail with such a gap gives no rate, and the probe is repeated. A policer saves its tokens through a gap, so there it still counts.

**Test.** `TestASenderThatIsStoppedInATrainFindsNoThinnerLink`, which read 1.66 Mbps before. It was not confirmed on real processes.

**Cost.** A limit that is real is found a probe later.

The scenario went from 8 failures in 40 seeds to 6. The rest were not traced. In the seed that was, the paced trunk also fell 1.4 s behind, since it catches up only a few milliseconds at each wake.
