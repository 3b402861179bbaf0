# The test of padded packets failed on a busy machine

**Found by.** A run of the browser tests on shared cores.

**Seen.** `TestPacketsThatArePaddedToFullSizePlay` counted 11 lost packets, where it allows none.

**Cause.** The test stops the relay for 400 ms, and excuses the stale sound that the relay then drops. It knew a stop by a sample in which no sound had come.
A busy browser takes its samples further apart, and then one holds the whole stop. With three browsers on three cores, 5 of 26 such gaps were counted as losses.

**Fix.** The test was wrong. It now knows a stop by the browser's own dates: the last packets of two samples are over 300 ms apart. In those 26 they were 443 ms apart or more.
A shorter silence, which one empty sample had excused, no longer is.

**Left.** On that machine the test also failed for too few padded frames in its 15 stops.
