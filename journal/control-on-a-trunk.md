# Control on a trunk

**Problem.** The target for a trunk's worst second of control is 2 Mbps, both ways together. [Runs on many hosts](runs-on-many-hosts.md) had 2.4, 2.7 and 7.7 Mbps at 25,000, 50,000 and 100,000 attendees, and the first bad day 11.5.
Links are encrypted, so a throwaway build counted each trunk's bytes by kind inside the gateways. The figures below are one way, at 25,000, from one run of each build. Only the last had healthy hosts.

| Kind | Worst second before, Mbps | Change | After |
|---|---|---|---|
| Records of visits | 8.6 | They trickle beyond the next regions. | 1.3 |
| Messages that a stalled peer is sent again | 6.2 | After two timeouts, only the first 4 kB | No peer stalled |
| Rounds of activity, as meetings open | 2.5 | Bundles | Under 0.1, and the bundles, which were not counted apart |
| Messages after a loss | | Selective acknowledgement | |

## Records of visits

After a fault nearly every connection has trouble to write, and each region fetched all of that at up to 18 Mbps.

| Option | Verdict |
|---|---|
| A random phase for each relay | Not built. It spreads a burst over 5 s, but the bytes still grow with the audience. |
| Fetch only for a report | Not built. A lost region would take its records along. |
| 200 kbps from every other region | Built first, and undone: a region that lost its disks [lost what had not crossed](bug-what-a-report-miscounts.md). |
| **Full speed from the next regions, and 200 kbps for what has come from further** | Chosen. A trunk then bursts with its two ends' records only, and a record leaves its region as soon as ever. |

A report, a leaver and a replica that has yet to catch up each lift the pace. The 13.5 MB of 100,000 visits take about eight minutes to reach the farthest region.

**Two traps.** A report waited only for the cursors of relays that run, so a crashed relay's records could be left out unseen. Replicas therefore also name what they hold of their own region.
And the look for dead relays' visits asks each relay for its boot every 30 s, by the same question as a report. That kept the pace lifted for a whole run.

## Bundles

A ruling is pushed to every relay, twice, and again each 100 ms until it is answered. With 304 relays that is 2,200 datagrams between regions for one decision. Activity's rounds and the API's lists are alike.

| Option | Verdict |
|---|---|
| One relay of each region passes a push on, and gathers the answers | Not built. Each protocol would need its own, with a second way for older relays and for a dead delegate. |
| **In a rush, a link writes each datagram as its difference from the last** | Chosen. It knows nothing of their meaning, and 300 pushes take a ninth of their bytes. A datagram waits 5 ms at most, and only in a rush. |

A receiver asks for bundles after the first rush, so other links and older relays see no new byte. At first every control packet said so, and those two bytes failed four tests of thin or lossy trunks.
On 81 relays, 17 decisions a second then did not show in any trunk's worst second. One loss now takes many datagrams, so a datagram that follows its twin starts a new bundle.

## Messages

A loss repeated all that followed it. At 2% loss, a burst of 100 kB took 1.57 times its size, and with selective acknowledgement 1.28, in the same time. The rest is bytes that were still on their way at the timeout.
Skipping those too would make a loss among them cost another round trip, so it was not built. A peer that was 300 ms late was sent a burst eight times, and now under four.

## What still passes 2 Mbps

The bad day's worst second was 4.1 Mbps, at its start, and in the next run 3.7. There one way had 2.3 Mbps, at the throttle.

| When | What |
|---|---|
| The first seconds, on the Atlantic trunk | 50 meetings begin at once, with their entries, visits and rounds. In that first run no other way passed 1.8 Mbps. |
| A recording | Its copy in a second region counts as control, at 0.2 to 0.8 Mbps. |
| A fault | The next regions' records of visits, 1.3 Mbps. They grow with a region's audience. |
| A roll call | All regions' rolls cross in one second: 0.5 Mbps, and by arithmetic 2 at 100,000. |
| Clients that move in crowds | Each relay asks each source's home. Beside a failing host that was 3,700 questions a second. |
