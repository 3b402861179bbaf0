# A trunk's control queue grows without bound

**Found by.** The review of the release at cb3363e.

**How it showed.** With 5,000 idle meetings across a trunk of 100 ms, new cameras were listed after 34, 40 and 72 s.

**Cause.** A link had 32 kB of messages in flight at most, and queued the rest. The renewals of those meetings were more than that in a round trip, and news waited behind them.

**Fix.**

- While a link has a backlog, entries wait in the cascade. Each waits once, so its versions merge, and news goes before renewals.
- That alone would let entries lapse, since their renewals still would not fit. So a trunk has 512 kB in flight. Beyond a burst of 32 kB they are paced, to half of the trunk and 8 Mbps at most.
- A link that holds 16 MB of other messages ends, and the next starts from the present state.

**Tests.** `control_backlog_test.go` in `internal/backbone/cascade`, and `TestALinkThatCannotCatchUpEnds`. The three cameras are listed after 0.31, 0.10 and 0.10 s, and no source lapses.

**Cost.** The format is the same. An older relay drops what is over 32 kB beyond a loss, so more is sent again until it is upgraded.
Renewals take about 300 bps for each source that crosses. On a trunk with less than twice that, some sources are out of the far list at times.
