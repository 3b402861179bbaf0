# A lost flight of replies stalled a fetch

**What happened.** After a partition healed, a region's totals and chat could lag by over 10 s. They came right by themselves, and no vote was lost.

**Found by.** `harborline-scenes.yaml` on real processes broke `messages_survive` once: two questions in sa-east were one vote short 5 s after the heal.
The later checks of that run held, a chat line took 14.9 s over a cut of 10 s, and the two relays' first wrong totals differed. So the region was late, and lacked only the last few records.
In three traced heals that region's first replica had its 75 kB after 1.7 to 2.1 s, so the backlog's size was not the cause.

**Cause.** A [fetch's window](streams.md) doubled its patience for each request that timed out, and not for each flight. If a burst took all the replies, the first was given up after 1 s, the next after 2 s, and so on up to 10 s.
A reply to any later request ends that at once, but none needed to be sent: the halved window was still full, or the retry went to another peer. Bytes that are in flight are asked of nobody else.

**Fix.** The patience doubles once for all the requests that were under way, as the window halves once.

| With 100 ms of replies lost, at 20 moments after a heal | The total is right after, at worst |
|---|---|
| Doubling for each request | 11.6 s, and over 5 s at 4 moments |
| **Doubling for each flight** | 2.2 s |
| Giving the whole flight up at the first timeout | Not built. On a full trunk replies come one by one, and all would be thrown away. |

`TestTotalsAgreeSoonAfterAHealThoughABurstOfRepliesIsLost` has those figures, on virtual time.

**Wrong guess.** That a batch of totals was dropped between the board and its viewers, and stayed short until the next vote. A reading found no such path: each recount is told, and a page is as the board is then.

**Not shown.** The run that broke had no trace, so this cause fits it and is not proved for it. Its trunk loses packets in bursts of three.
Nor is it known whether this made [the five late totals on many hosts](runs-on-many-hosts.md), whose region was starved of CPU.
