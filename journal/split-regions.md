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
The browser client heeds neither `starting` nor `apart`.
