# A sender that also watched was unseen for 15 s when only UDP to its relay was cut

**Found by.** A tester of the fix for [one cut path](bug-one-path-is-cut.md), who dropped UDP from clients to a relay, as an inbound firewall rule does.

**How it showed.** Nobody saw such senders until the relay hung up on them. Those who only sent moved in 1.4 s.

**Cause.** Both clients took any datagram as proof of the media path, so the pictures that came down hid that nothing went up.

**Fix.** For a sender only an answer counts: to an ICE check, or feedback on what it sent. The Go client sends checks when feedback stops.
A browser cannot, so it waits for one of its own to go unanswered. It waits for four if no report came lately or its uplink is lossy. Missing reports alone will not do, since a relay reports on no media that it drops.

| On real processes | Before | After |
|---|---|---|
| Three Go clients that send and watch are seen again after | 15.4 s | 1.5 to 1.6 s |
| Chromium has moved after (one run each) | 15.5 s | 2.7 s |

**Tests.** `TestWhatASenderWatchesDoesNotHideThatItsWayUpIsCut`, `TestASenderThatWatchesLeavesWhenOnlyItsWayUpIsCut` and `paths.test.js`.

**Cost.** A Go sender that watches while it sends nothing adds an ICE check every 0.4 s. A page that sends reads its statistics five times a second.
