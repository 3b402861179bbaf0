# Which part of a split region goes on, and who moves

**Problem.** No packet may return to a region, so the two parts of a split region cannot exchange media through a third.
One part gets the trunks, and the other's clients move there. The rule was "the larger, then the lowest name". In about a third of the 31 seeds that
broke `resume_3s`, that rule or the one for moving clients chose badly, and media waited for the partition to heal.

**Options.** Giving both parts a link on each trunk would send packets across it twice. Choosing by what the routes reach would feed
each choice back into the next. So each part states its *reach*, from links that exist whoever wins: the regions behind the
trunks that it has links on, by the cluster file, and then the relays at both ends. Counting both ends makes two split neighbours agree.

| Wrong guess | Seed | Now |
|---|---|---|
| The reach can be stated at once, and from all the far relays that a part has links with. | 235: each election closed links, and the trunk changed hands about ten times in 1.5 s | It is stated after the time to dial, counts the greatest far part, and outlasts a closed link. |
| The loser will learn at its next handshake. | 19429: it ran another trunk for 200 ms | It is told before its link closes. |

## Stranded

A relay sent its clients away unless it reached half of the cluster or was with a whole region of several.

| Trouble | Seed | Now |
|---|---|---|
| A star fell into fragments, and every one was stranded. | 589, 14012 | A relay compares its company with the greatest that the cluster file allows among the rest. |
| A region's only relay sent clients across the world, while its neighbour kept its own. | 18568 | It keeps them unless it is alone. |
| That made it attract others' clients. | 8967, 11491 | Its `hello` says `apart`. Refusing such relays altogether left an isolated hub's clients nowhere (55), and a whole round of refusing was too slow (20493). They are passed over for 300 ms. |
| A relay that had just restarted attracted clients whose own was about to recover. | 8572, 10270 | Its `hello` says `starting`. |
| With a relay paused elsewhere, each part of a region took the other for greater. | 15382, 24199 | A tie goes to the side with more of the split regions. |
| Clients left one equal side for another, and lost their senders. | 20229, 25679 | A side that spans regions keeps its clients in a tie. |

No rule here is always right. A relay cannot tell a dead relay from one behind the partition, and the audit judges with full knowledge.

## Partitions through many regions

The seeds seldom cut through several regions at once, so `TestSplits` keeps a seed's cluster and deals its relays onto two sides.
Of 8,855 such runs 195 broke a promise. We took those and the runs slower than 2.5 s, 302 in all, and cut each remedy out in turn.
With all of them in, 21 failed.

| Trouble | Remedy | Failed without it |
|---|---|---|
| A link to a part that had given way was advertised. That part's last advert then seemed true, and the near side believed that it reached everybody. | The greeting says that the part yields, and such a link is not chosen. | 95 |
| No far side had links with both parts, so neither gave way. | A part reads the others from the adverts, and is stranded by a greater one. | 34 |
| With both ends split, a new pair started while the other pair still carried. | It waits for the time to dial, if a third region may decide. | 34 |
| The wait began only when the far relay's leases had run out. | The greeting names the relays that have gone quiet. | 31 |
| The rival link was dialled too late to be seen. | Standbys are dialled after 160 ms of silence. | 26 |
| A part sent its clients away just before it got a trunk. | It waits up to 1 s while a pair is about to take one. | 23 |
| A part's only far side had given way, and it kept its clients. | Links that carry nothing count against it. | 22 |
| Of two equal sides, each attracted the other's clients. | Both say `apart`. | 22 |

On 2,989 partitions that we had not looked at, failures fell from 64 to 9: `resume_3s` from 55 to 5, and `one_link` from 9 to 1.
`base_last` rose from 1 to 3. In each of those the second that is judged begins within 40 ms of the partition. The higher layers
seem to be those offered before the link's death was known.

The wait has a price. Two gateways of one trunk that crash together look like a partition, so their successors start up to 250 ms and four one-way
delays later. At first a dead relay's last report kept that wait from beginning, which broke `resume_3s` in seed 207290.

**Tried and dropped.** Each either changed nothing or moved the count by one or two of 302.

- Dialling up to 8 far relays at a time. It made no difference in regions of 14 either.
- Dialling the rest of a far region when the linked part yields.
- Not restarting the 1 s wait after a short respite.
- Sending a region's adverts as soon as the far side offers. Of 3,000 small partitions 9 failed, against 8.
- Making the trunks of a region's last relay costly while it drains. A viewer's gap fell only from 233 to 197 ms.

**A drain that splits the cluster.** When a transit region's only relay drained, its clients went to the nearest region, which its exit then cut off
(206420, 211485). Its neighbours now count it as gone from the start. Of 828 seeds with a drain and small regions, those slower than 2.5 s fell from 78 to 64.

## Two links on one trunk

In a ring, two sides may be joined only by a relay several trunks away. No far side then has links with both parts, so each pair ran the trunk for as long as
the partition lasted. In 431011 a source reached both pairs, and its packets crossed once in each direction.

| Option | Verdict |
|---|---|
| Leave the lesser link out of the routes. | Not built. The relays behind each link cannot reach the other, so they would not agree. |
| The lesser part of each region gives way. | Not built. The two may be on different links, and then both close. |
| The pair with fewer relays closes its link, and the leading side's parts settle a tie. | Chosen. A source can reach both pairs only if they see each other's adverts, by a path that uses neither link. |

| Of 14,791 partitions (seeds 430001 to 450000), those that break | Before | After |
|---|---|---|
| Anything | 39 | 32 |
| `one_copy` | 4 | 0 |
| `one_link` | 11 | 5 |
| `resume_3s` | 24 | 19 |
| `base_last` | 8 | 8 |

We also tried not waiting out the 1 s for a trunk whose far side has given way. `resume_3s` fell from 19 to 16, with one new failure. But a far side
often relents: in 447195 four more relays sent their clients away and took it back within 250 ms. We dropped it.

**What is left.** Two links may carry until the adverts arrive, or while a part that has given way keeps the pairs from seeing each other.
A whole region keeps its clients even where the audit finds a path through such a part.
A client that resumes with its token alone, on a side that lacks its session's majority, plays an older view or none until the partition ends (435198, 435513).
And the winner by size can lose by reach half a second later, so that clients move twice.
