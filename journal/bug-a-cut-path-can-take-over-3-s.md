# Getting past a relay with one cut path took over 3 s

**What still happens.** If only a client's media or only its WebSocket is cut, recovery can take over 3 s, or 7 s on a full line.

**Overturned in part.** Viewers now get [heartbeats](heartbeats-for-pings.md), and do not ping.

**Found by.** The author and a tester of the fix for [one cut path](bug-one-path-is-cut.md).

| When | It took | Cause | Fix, in both clients unless one is named |
|---|---|---|---|
| A viewer's WebSocket is cut | 5 s | It pinged every 2 s, and waited 3 s. | It pings as a sender does, after 0.4 s, and waits 2 s. |
| A first join reaches a relay whose media is cut | 4 s, and 6 s for any join of a browser | The client's own UDP might be at fault, so it waited. | It goes on after six rounds of pongs with no answer to ICE, if it has another relay to try. The last one has the whole time, and so has a second visit. A browser counts only once its TURN servers have answered. |
| Media is cut at all relays of a region | 3.3 s for three | Each says a clean `hello`, and was tried in turn. | The second gets fewer rounds, and then another region goes first. |
| A browser's media is cut just after an ICE check | 3.7 s | A page cannot send checks, and Chromium's are 2.5 s apart. | A `pong` has the relay's counts of packets sent and received, which the library compares with its own. |

A host that removed itself took the end of its media for a cut, and lost the reply, [as after an ending](bug-a-parting-passes-for-a-cut.md).

With real relays and Chromium, in one run each and with ICE checks hidden from the library, a viewer played again 2.6 s after a cut, and a sender was seen 2.4 s after a cut of its way up. A first join got past a cut relay in 1.8 s.

**Tests.** `paths_in_time_test.go` in `internal/clientcore`, `paths.test.js`, and `TestABrowserNeedsNoICECheckToLeaveACut`.

**Changed tests.** `TestAViewerThatPlaysPingsRarely` demanded the pace that was this bug. It now holds a viewer of a strained relay to it.
`TestABrowserPlaysWithin3sOfACutJustAfterAnICECheck` was replaced by a check on a simulated clock. An independent reader found that it still failed in 5 of 7 runs on a busy machine, so it came back for a time. It overstated by about 0.6 s: the true gap was 2.55 to 2.83 s in four runs. But once the tab left its relay only after 3.06 s.

**Cost.** A viewer that plays pings five times as often, and leaves a relay whose signalling is 2 s late, where it bore 3 s. `pong` has a new field, and a browser on an older relay waits for its ICE checks as before.
With this and the other fixes since babbbbc, the all-hands' relays use 13.5 cores, not 12.7. The pings' part in that was not measured.
A client whose own ICE takes over 1.5 s everywhere joins up to 3 s later, and maybe in the next region. So may one that meets two cut relays in a region of more.

**What failed.** Reading the counts on the shard would have delayed the pong with it, and made a slow shard pass for a silent relay. They are atomic instead.
A browser was also made to keep a stalled connection to its only relay, [as the Go client does](bug-stalled-media-is-given-up.md). A tester of this fix blocked its UDP, and it stood for 8 s, since only a new connection falls back to TCP. That was undone, and it stands for 2.3 s.

**Still open.** While a client's line is full or its relay is short of CPU, a cut WebSocket is left after about 7 s. A pong is then often 3 s late with no cut, and a move would add to the strain.
`TestAViewerOnAFullLineLeavesACutWebSocketInTime` shows it. The time that it asks for is less than the lateness that `TestALatePongIsBorneWhileTheLineOrTheRelayIsStrained` demands be borne. A search after the usual 2 s on a full line too passed the first and failed the second, so it was dropped.
A browser that is 200 ms from its relay also takes too many rounds to find that its media is cut. `TestAFarBrowserLeavesCutMediaInTime` shows that on a simulated clock, and passes at 20 ms. It replaces the timed test with Chromium, which CI never ran and which could not fail. No test now times that cut in a real browser.
