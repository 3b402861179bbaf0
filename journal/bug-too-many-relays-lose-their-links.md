# Too many relays on a core lose their links

This is mended down to about a fiftieth of a core for each relay, and open below that.

**Found by.** A run of `global.yaml` at `--audience 0.05`, with 400 relays on one 32-core machine. Their logs had 15,317 lost links in 220 s.

**How it showed.** Links ended and were made again, with no fault. With 80 relays and their crowd on six busy cores, resumes got `no_quorum`, and pictures stood with no notice.

| Cause | Fix | Test |
|---|---|---|
| The long lease came only once a mean of 1.5 s showed the machine crowded, and was never over 1.2 s. | One wait for a core of 150 ms stretches the lease to three times that wait, from 1.2 to 4.8 s. The peer is told. | `TestLinksOutlastEverLongerWaitsForACore` |
| A relay that had waited ended its own links, with their heartbeats unread in its socket. | The stretch counts from the start of the wait. | The same |
| An idle relay in a region of 25 takes [0.023 cores](four-hundred-relays.md), nearly all for heartbeats, and could give none of that up. | An idle link beats four times in its lease, however long that is. | `TestBothEndsTakeTheLongerLeaseAndAnIdleLinkBeatsByIt` |
| A link counted as quiet after 160 ms, whatever its lease. Each such silence had far relays dial new standbys, at a handshake each. That was 8% of a starved relay's CPU. | Quiet is two fifths of the lease. | `TestTheStopsOfAQuotaCostNoHandshake` |

**Still open.** With 100 relays starting on one core, or 50 at the lowest priority beside a busy process, tens of links are still lost, until the relays have met and the core has room.
A relay's first long wait can be over three times any before it.

**Cost.** A relay that hangs, where it or its neighbour has lately waited for a core, is found after up to 4.8 s. Beside an idle link with a long lease, no gateway is suspected early.
Control packets have one new field. An older relay skips it and keeps 1.2 s. It takes the slower heartbeats for quiet, so it dials more standbys until it is upgraded.

**Test of what is open.** `TestManyRelaysOnOneCoreKeepTheirLinks` starts 50 relays on one core at the lowest priority. It passes on an idle core, and not beside other work.
