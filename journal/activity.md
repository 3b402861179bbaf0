# Questions, polls, chat and captions

An all-hands had no way to ask, vote or read along. The aims: nothing acknowledged is lost or shown twice, a region that is cut off carries on, a line reaches 99% within 1 s,
and 12,000 people who take part cost under 10% more CPU and 500 kbps of a trunk.

## The design

Each generation of a meeting is a topic of [streams](streams.md). A relay writes to its own stream, and folds all of them into a board. The fold does not depend on order or repeats, so there is no leader.

| Choice | Instead of | Why |
|---|---|---|
| A poll's state, deletions and rules are registers inside the streams | The ledger's registers | A value there has 128 bytes, and travels apart from the item. A deletion could then arrive after a latecomer's history. In one stream they are fetched, and erased, together. The ledger gives only the generation and backstage. |
| Every vote travels, in about 12 to 20 bytes | Totals that are merged at each hop | Totals cannot count once somebody who votes on both sides of a cut. So a trunk's share does grow with the rate of votes, though not with who watches. Reactions are merged, since nobody needs them exact. |
| The writer sends to the keepers, and each confirms its sync | A saved cursor in every head | That would double the heads on every trunk, and take three batches for an ack. Copies that nobody waits for are synced once a second. |
| Short records go along with their heads | Heads, a request and a reply | Asking costs three ways for each trunk: 330 ms more on the longest path, by calculation. A ring then brings a second copy, which also covers most losses. |
| The client chooses a register's version | The relay's date | A paused relay can read an old vote after its client has voted again elsewhere. At first a client only counted up from what it was told, and an outside check showed a later vote, from a tab beyond a cut, losing. A version now runs on with the client's clock. |
| A post names its author's last one, and waits for it | Order by date alone | An author who moves writes to two streams, and the later can arrive first. Clients [send one at a time](bug-an-authors-lines-out-of-order.md), so that each can. |
| A relay drawn by lot writes an anonymous question | Leaving the name out | A stream names its relay, and the records of visits say who was there: in a small office, one person. The date is rounded to a second, and the question is tied to no other post. |
| After a failover, the client gets the history again, and drops what is not in it | A cursor | A cursor has a part for each stream. A date would miss what a cut has held up. |

## Figures

| Run | Excess of a line, p99 | Of the busiest trunk |
|---|---|---|
| `harborline-show.yaml` in the simulator, 360 attendees, three seeds, with batches still 0.3 s apart | 0.73, 0.82 and 1.34 s; calm 0.63. The cut of 10 s holds up about 1% of the samples. | 106 kbps on average; 470 to 500 in the second after the cut |
| Its first 30 s with all 12,000, hardly any media, a poll and a lost disk | 0.62 s | 255 kbps during the poll |

On four real relays with about 140 attendees each, profiles put activity at about 13% more CPU: 5% for writes to clients, 2% each for syncs and for folding, and the rest for datagrams, the collector and wakes.
So batches went from 0.3 to 0.4 s, and all relays commit votes at the same instants, to share the keepers' syncs. The machine was too busy to measure what each gained, or the wait at a switch.

## Fewer wakes

Activity added [19% to the relays' CPU](the-whole-cost-of-a-relay.md#where-activitys-cpu-goes), much of it in wakes. Now its inputs gather for 40 ms after each turn, its outputs wait for the loop's tick, and its writes to clients sit out a change of speaker.
**It adds 12%, so the aim of 10% is still missed.** The three were measured only together, in one run each: `harborline-sound.yaml` at `--audience 0.5`, seed 81, for 20 s on 32 cores.

| | No activity | 46694c67 | 8fa34ca5 |
|---|---|---|---|
| Relays' cores | 8.90 | 10.65 | 9.94 |
| Switch excess p50; p99, ms | 69; 262 | 88; 312 | 82; 245 |
| A line at p99, ms | | 848 | 856 |
| A vote's or post's ack at p50, ms | | 196 | 250 |

| Tried | Outcome |
|---|---|
| Everything waits for the next turn | A fetch's window took the waits for a queue, and its timers came late. A relay with an empty disk lacked the history after 20 s, which broke `messages_survive`. Fetches now wait for nothing. |
| Votes in batches of 800 ms | An author who waits for each ack got too little done in `TestAllAgreeOnWhatWasAcknowledgedAfterRandomFaults`. Dropped, unmeasured. |
| Turns on the relay's loop | Not built. A rebuild or an export of a large board would hold media up. |

## What is left

- A poll's votes still grow with the audience. By the figures above, 80% voting in 10 s would pass 500 kbps at about 30,000 people.
- A region has caught up about 2.5 s after a cut of 10 s. With a compiler on the same three cores, two runs took over the promised 5 s.
- If a post stays beyond a cut, its author's next ones wait 5 minutes, and can then be shown before it. At first that wait held always, and a lone relay that lost its disk silenced everybody who had written.
  With all relays in reach it is now a minute, or 5 s in one region.
- Activity goes behind media. On a trunk of 1 Mbps that media fills, a line's p99 was 4 s in the simulator.
- A stream lives for 7 days, and a cluster holds 65,536. Thousands of small meetings a day that all chat would fill that, and are then refused until some are erased.
- The history of 5,000 questions takes about 25 s to arrive.
- A deleted line stays on disk until its meeting's activity is erased or expires.
