# A region with no transit withholds acknowledged posts

**Found by** a tester of the operator's tools. West lost its disk, and never got its own question back from east, which had `transit: false`. Nor did it get one whose writer had left east.

**Cause.** Such a region offered a stream abroad only while its writer was a member there.

**Fix.** It withholds a stream only if its writer is in a third region.

**Cost.** A stream does not name its writer's region. So the records of a third region's relay may cross once that relay has left.

**Shown by** `TestARegionWithNoTransitWithholdsOnlyAThirdRegionsStreams`.
