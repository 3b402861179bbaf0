# Getting past a relay with one cut path can take over 3 s

**Found by.** The author and a tester of the fix for [one cut path](bug-one-path-is-cut.md).

**Open.** Clients get past such a relay by themselves, but in these cases later than the 3 s promised for a picture or a notice.

| When | It takes | Why | Test |
|---|---|---|---|
| A viewer's WebSocket is cut | 5 s, and longer on a full line. Pictures play on, but lists and notices wait. | It pings every 2 s. With a sender's patience, viewers left a relay whose signalling was only late. | `TestAViewerLeavesACutWebSocketInTimeForItsNotices` |
| A first join reaches a relay whose media is cut | 4 s. Any join of a browser takes 6 s. | The client's own UDP is not yet known to work, and a browser's ICE may be falling back to TCP. | `TestAFirstJoinGoesOnInTimeFromARelayWhoseMediaIsCut`, for the Go client |
| Media is cut at all three relays of a region | 3.3 to 3.5 s | Each says a clean `hello`, and is tried in turn. | `TestARegionWhoseMediaIsCutIsLeftInTime` |
| A browser's media is cut just after an ICE check, while it sends no video, or only on the way up | 3.7 s, in one run of a viewer | A page cannot send checks, and Chromium's are 2.5 s apart. A browser that does not count them waits for its own ICE. | `TestABrowserPlaysWithin3sOfACutJustAfterAnICECheck` |

Only the first has had a fix tried. A relay that noticed its own silent media port, and said so in `hello` and `move`, would mend the others for a cut at the relay.
