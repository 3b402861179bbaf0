# What grew with a thousand relays

**Problem.** With 400 relays, control reached 17 Mbps on a trunk. Reading the code for 1,000 relays and 200,000 attendees gave five suspects. Each got a benchmark first.

| What | Benchmark | Before | After |
|---|---|---|---|
| Comparing clocks after a cold start, datagrams between regions in the worst second | `ledger`, `ColdStartOf1000` | 256,000 | 12,200 |
| 5,000 hands a second, to and from a host's relay | `attendance`, `ShowOf200000Hands` | 58.5 Mbps | 2.3 |
| The same, each 200 ms under a lock that media needs | | 148 ms | 2.5 |
| Rows fetched for a page of 1,000 | `admin`, `APageOf1000From200000` | all 200,000 | 6,000, or 16,000 if ids follow relays |
| 1,000 real clients through one link to 25 relays: the fullest over the mean, and the join's p99 | One valid run each, on 4 cores | 6.03, 832 ms | 1.27, 235 ms |
| A webhook event each second, to and from the reporter | `reporter`, `EventsOf1000Relays` | 12.4 Mbps | **the same** |

## Clocks

Each relay asked 128 others a second until it had asked all. One restart is cheap so. Only many at once are not.

| Option | Verdict |
|---|---|
| A fixed jury of 15 relays | Linear. But eight wrong clocks would mislead all, and the sweep also tells a relay which others are not upgraded. |
| Ask one relay of each region, and weigh it by the region's size | One wrong clock could then outvote several right ones. |
| Neighbours pass their answers on | As quick as before, but a new message in the most delicate code. |
| **A region's relays share the 128** | Chosen. A relay counts how often it is asked, so one that restarts alone is as quick as before. |

A slow sweep would leave a region with wrong clocks in the majority for long. So a relay hurries until it has as many far votes as near ones, and asks in a random order.
All pairs are still compared, in about 5 minutes with 1,000 relays. Until then, a relay whose whole region has just started may not know of a far one that is not upgraded.

## Hands

Merging only the first 500 mends the lock, but every relay would still send 32 hands five times a second. So the host's relay states the date of the last hand that it wants.
Each other relay sends those, and one more. Without that one, the host's relay could not move the cutoff on without asking for everything.
A relay's first host still gets two pages from every relay, once. So does `GET /people`.

## One link

Reports from all to all would add a tenth to an idle relay's packets. So only a relay that is sending newcomers on asks for them. Its hello lists the one relay that it prefers, which released clients already follow.
In `TestOneLinkFillsALargeRegionEvenly`, 18,000 come at 5,000 a second to 64 relays: the spread is 1.05, and 1,300 move again.
The link's relay still answers every first dial, since a client knows no other. A name with several addresses spreads that.

## Pages and consoles

Each relay gives twice its share of a page, and only those that may have more are asked again.
Sharing replies among all callers would let one miss its own change. So a request must allow it with `max-age`, as the console does from 100 relays on.

## Webhooks: not changed

A majority already suffices to save an event. But [no event is right](waiting-for-every-relay.md) until every relay has said that it has nothing earlier, so each costs a round of all.

| With 1,000 relays | Traffic | An event takes |
|---|---|---|
| All at each tick, as before | 12.4 Mbps | 1 s |
| 64 at each tick, in the commit "Ask 64 deputies at each tick at most" | 0.9 Mbps | 12 s |

The second fails `TestFourHundredRelaysReportPastDeafOnes`, which wants events in 1.5 s, so it was taken back. Having both needs one relay of each region to ask the rest, and pass the book on. That is not built.
