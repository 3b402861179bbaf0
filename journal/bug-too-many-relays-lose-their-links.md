# Too many relays on a core lose their links

**What still happens.** Dozens of relays on one core lose their links.

Four causes are mended. It is open where a relay has about a fiftieth of a core, or less.

**Found by.** A run of `global.yaml` at `--audience 0.05`, with 400 relays on one 32-core machine. Their logs had 15,317 lost links in 220 s.

**How it showed.** Links ended and were made again, with no fault. With 80 relays and their crowd on six busy cores, resumes got `no_quorum`, and pictures stood with no notice.

| Cause | Fix | Test |
|---|---|---|
| The long lease came only once a mean of 1.5 s showed the machine crowded. | One wait for a core of 150 ms brings it, for 5 s. | `TestLinksOutlastASuddenWaitForACore` |
| A relay that had waited ended its own links, with their heartbeats unread in its socket. | The stretch counts from the start of the wait. | The same |
| An idle relay in a region of 25 takes [0.023 cores](four-hundred-relays.md), nearly all for heartbeats, and could give none of that up. | An idle link with the long lease beats every 300 ms. | `TestAnIdleLinkBeatsFourTimesInALongLease` |
| A link counted as quiet after 160 ms, whatever its lease. Each such silence had far relays dial new standbys, at a handshake each. That was 8% of a starved relay's CPU. | Quiet is two fifths of the lease. | `TestTheStopsOfAQuotaCostNoHandshake` |

**Still open.** With 50 relays starting on one core, three runs side by side lost 0, 2 and 40 links, where one alone lost 52 before. Losses go on until the relays have met and the core has room.
A relay there can wait for over 1.2 s.

**What failed.** The lease first grew to three times the longest wait, up to 4.8 s. A tester of that fix found that a healthy relay, cut off beside one that had waited, then kept its clients for 5 s.
It had also gained little: 100 relays on a core lost 44 and 174 links with it, and 146 and 210 before any fix. It is gone, and `TestARelayThatIsCutOffSoonKnowsItBesideOneThatHasWaitedLong` holds the limit.

**Cost.** A relay that hangs, where it or its neighbour has lately waited for a core, is found after 1.2 s, and not 0.4. Beside an idle link with a long lease, no gateway is suspected early.
An older relay takes the slower heartbeats for quiet, so it dials more standbys until it is upgraded.

**Why it stays.** To its neighbours, a relay that waits for longer than the long lease is one that hangs, and a longer lease is what failed above.

**Test of what is open.** `TestLinksOutlastAWaitForACoreOfOverALongLease`, on virtual time, is expected to fail.
It replaces one that started 50 real relays on one core at the lowest priority, which CI never ran. No test shows this on real processes now.
