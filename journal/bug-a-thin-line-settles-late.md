# A thin, lossy line settles late, and recovers late

**Open in the squeeze itself.** Found by a review of changed tests. `TestThinLinkKeepsBaseLayersAndRecovers` had come to demand its limits of only a share of 40 draws.

The line has 1.4 Mbps, 5 ms of jitter and 1% of loss. Its layers should stop changing 3 s after the join, and be as asked 5 s after a squeeze ends. Of 40 draws, 13 settled and 9 recovered in time.

**Cause.** One random loss beside the join's own queue passed for a download, and each later loss in a late report renewed that. The line then had to prove its room again.
[One test of losses](one-sign-of-a-download.md) replaced those detectors. All 40 draws now meet both limits, and the test demands that.

**In the squeeze itself.** Of draws 1,000 to 2,999, two do not play what fits 6 s into the squeeze, and one has a low stage before it. Before the send path was rebuilt, at 873e9fe6, those were one and two. `TestALineThatShrinksSharplyAlwaysPlaysItsStage` is marked. The cause is not traced.
