# A region with no transit withholds acknowledged posts

**Found by** a tester of the operator's tools. West lost its disk, and never got its own question back from east, which had `transit: false`. Nor did it get one whose writer had left east.

**Cause.** Such a region offered a stream abroad only while its writer was a member there.

**Fix.** It withholds a stream only if its writer is in a third region.

**Cost.** A stream does not name its writer's region. So the records of a third region's relay may cross once that relay has left.

**Shown by** `TestARegionWithNoTransitWithholdsOnlyAThirdRegionsStreams`.

**A writer that is back with an empty disk.** Seed 91219 found a list that lacked an acknowledged question and vote, and named no relay as unreached. The region with no transit had the only copy, and left it to the writer, which answered before it had refilled.
A listing now says which relays are away. That region names the streams of all others, and the asker waits until they come by way of their writer. The plan is `a-wiped-writer-beside-no-transit.json`.
To keep the writer silent until it had caught up failed: it took itself for caught up before it had heard from that region.
