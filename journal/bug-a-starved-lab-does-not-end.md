# A lab with far too many relays did not end

**Found by.** A run of `global.yaml` at `--audience 0.05` on 32 cores. It gave no verdict within 300 s, and had not ended 30 s after SIGTERM.

**Cause.** The relays ran on until the report was made. So the crowd had to play out its backlog, and the audit its own, on the sliver of CPU that the relays left.
With 80 relays moved onto one core, the lab ended 25 s after SIGTERM, and 16 s of that was the wait for the crowd.

**Fix.** The lab stops its relays 5 s after a run is over or interrupted. The same case then ended in 12 s. A crowd that keeps time has stopped long before, so no valid run is judged otherwise.
The run on 32 cores was not repeated.

**A wrong guess.** The audit of links looks through all of a packet's hops at each one. With 384 hops a packet that is still only 2 µs a hop.

**Test.** `TestALabWhoseRelaysStarveItsCrowdEndsWhenItIsTold`.
