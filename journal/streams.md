# Append-only streams, fetched by cursor

**Problem.** [Webhooks](facts-for-webhooks.md) need each relay's records at the reporter, through cuts and restarts, and chat or votes would need the same.
The ledger's transfer cannot carry them: between two regions 10,000 missed records of 100 bytes took 136 s, and one ruling among 48 relays sent 183 datagrams across trunks.

**Choice.** `store/stream`. A stream has one writer, a relay's boot, so no disk can reuse a number and replicas merge by union. A node tells its subscribers which heads have changed, and they ask for what they lack.

| Question | Chosen | Not taken |
|---|---|---|
| What is a cursor? | A byte offset. A request can then name exactly one datagram, out of order, and a record may be longer than one. | A record's number. The asker cannot tell how many fit, so the sender must keep the window. |
| Who holds a stream? | Three keepers in each region, for all topics. | Keepers for each topic, as the ledger has. That spreads the load, but each change of members changes what every subscription covers. |
| How does a record cross a trunk once? | It is pulled, by a region's first keeper alone, from a region that is one trunk away on its route. | Pushing along a tree for each writer's region. It saves a round trip a hop, but nothing spreads once that region is dead. |
| What bounds it? | A full node refuses to append, and stops fetching. Only a trim drops records. | Dropping the oldest. One busy topic would then cost another its confirmed records. |
| How does it keep out of media's way? | On a trunk its datagrams wait until no media does, and go at the pacer's rate. They keep 16 kbps, or a full trunk would look like a dead region. | Plain datagrams. They leave at once, and media pays their debt. |

The window doubles in each round trip. It halves when all replies of half a round trip are 25 ms late, or a quarter are lost, and then grows by 40%. Halving at any loss would stall it on a trunk that loses 2%.
A silence between replies [does not count as lateness](bug-totals-after-a-heal.md).

**Measured** on virtual time. Each catch-up is of 10,000 records of 100 bytes.

| In the simulator, beside a meeting (`TestAStreamCatchesUpBesideAMeeting`) | Takes | The stage's p99 delay | Without the catch-up |
|---|---|---|---|
| A round trip of 80 ms | 1.2 s | 11 ms | 10 ms |
| 150 ms, 50 Mbps | 1.7 s | 13 ms | 13 ms |
| 80 ms, 20 Mbps, 1% loss | 1.7 s | 36 ms | 72 ms, by chance |
| 80 ms, 4 Mbps | 7.8 s | 33 ms | 33 ms |
| 80 ms, 1.2 Mbps, which the meeting fills | 30 s | 388 ms | 388 ms |

| In the tests of `store/stream` and `link` | Result |
|---|---|
| Bytes on the trunk for that catch-up | 1.02 MB, and 1.05 MB with 2% loss |
| Its longest queue at 0.5 to 8 Mbps, with no pacer | 145 to 153 ms, once |
| 1,000 relays in 20 regions each write a record | A reader has all after 260 ms. There are 4.3 subscriptions to a relay. |
| A trunk of 2 Mbps is offered 8 Mbps beside media | Media waits 4 ms, and 1.5 Mbps of bulk passes. As plain datagrams, media stands still. |

**Wrong guesses.**

- The first window halved at three replies that were 10 ms late, and then grew by one a round trip. It took 1.1 s between bare nodes, and 7 to 10 s over real links. Relays work in ticks, and a trunk holds base packets back for up to 90 ms, so late replies come in clumps with no queue.
- Bulk datagrams counted towards that silence before base packets, and so lengthened it. They no longer do.
- The window alone was to keep a queue under 120 ms. It hears of a queue a round trip late, and has doubled by then, so its bound is two round trips. The link's pacer prevents that where it knows the trunk's limit. Where it does not, a long catch-up can delay media once by that much.

**Left out.** A record takes one and a half round trips a hop. Nothing yet tells a writer that most keepers have saved it. Every relay holds the head of every stream, up to 65,536.
