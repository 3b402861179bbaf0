# A thin, lossy line settles late, and recovers late

**Open.** Found by a review of changed tests. `TestThinLinkKeepsBaseLayersAndRecovers` had come to demand its limits of only a share of 40 draws.

The line has 1.4 Mbps, 5 ms of jitter and 1% of loss. Its layers should stop changing 3 s after the join, and be as asked 5 s after a squeeze ends. Not every draw does both. All recover within 20 s.

The cause was not traced, and no fix was tried. `TestAThinLinkAlwaysSettlesAndRecoversInTime` demands both of every draw, and is expected to fail. The older test keeps the share from falling.

**In the squeeze itself.** Of draws 1,000 to 2,999, two do not play what fits 6 s into the squeeze, and one has a low stage before it. Before the send path was rebuilt, at 873e9fe6, those were one and two. `TestALineThatShrinksSharplyAlwaysPlaysItsStage` is marked. The cause is not traced.
