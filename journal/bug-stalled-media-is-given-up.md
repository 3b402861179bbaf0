# The Go client gave up a stalled media connection, with no other relay to go to

**Found by.** `TestStalledTCPViewerSkipsWholeFramesAndSlowsNobody`, which failed on every run after [each path was watched by itself](bug-one-path-is-cut.md).

**How it showed.** A viewer whose ICE-TCP connection stood still for 4 s, on the only relay, hung up after 1.5 s and joined that relay again over the same stalled path.

**Cause.** A relay whose media is cut was taken once all others had failed, even in place of the client's own connection to it. And that connection was given up after 12 pongs anyway.

**Fix.** The search passes the home's own relay over. With no other relay the home is kept for 30 more round trips, as when its WebSocket is cut. Another relay's `hello` still wins at once.

**Tests.** That test, unchanged, and `TestStalledMediaIsWaitedForIfNoOtherRelayAnswers`.

**Cost.** If only one flow is dead and there is no other relay, a new connection comes after about 8 s, as it did before the paths were watched.
