# A region's totals and chat were late after a heal

**What still happens.** A region can lack votes or lines 5 s after a heal, if base layers fill its trunks, or if it has missed over about 1,000 lines. They come later, and none is lost.

**Found by.** `harborline-scenes` at half its audience broke `messages_survive` 84 times on seed 4202, in [a valid run](sixteenth-runs.md#scenes) on a host that withheld 303 core-seconds. [A stalled fetch](bug-a-lost-flight-stalls-a-fetch.md) had been fixed before.

**The path.** These are the steps in the simulator, after a cut of 10 s with 55 to 75 kB of records.

| Step | Takes |
|---|---|
| The links come back, and the region's first replica hears the others' heads | 0.4 to 1.5 s |
| It fetches what it has missed | About 1 s on a calm trunk, and **over 10 s** with stops |
| Its region's relays get that | 0.1 s, and up to 1 s with stops |
| Clients get the next totals | Up to 0.8 s |

**Cause.** The [fetch's window](streams.md) halved whenever replies were 25 ms late for half a round trip, and took no account of why. A relay on the way that stands still for 100 ms makes a whole flight late.
So the window fell to one request, and grew only by a reply that was on time. One datagram a round trip is 3 to 9 kB/s, and the all-hands writes about 7. The region then stayed behind for as long as the stops lasted.
The simulator's judge gave the real run's words: "107 votes, where there are 108 to 110".

**Fix.** A queue keeps replies coming, and a stop makes a silence. So the longest silence before a reply does not count as its lateness. The window can then build a queue no longer than that silence.

Each row is 60 heals over one trunk of 116 ms there and back, with 1% loss. Four relays stop and run by turns, for 25% to 100% of the stated ms. The figures are the seconds to catch up, at p50 / p90.

| | Stops of 100 in 400 | 300 in 1,800 | 300 in 900 | Kept |
|---|---|---|---|---|
| Before | 1.6 / 12.4 | 1.8 / 18.5 | Over 20 | |
| Asking for no byte that was pushed meanwhile | 1.6 / 12.4 | 1.8 / 18.5 | Over 20 | No |
| Lateness leaves at least 8 requests | 1.6 / 2.1 | 1.7 / 3.5 | 5.5 / 7.2 | No: 250 kB still took 6 s |
| **A silence is no lateness** | 1.1 / 1.3 | 1.5 / 2.4 | 2.9 / 4.9 | Yes |
| That, and a reply is taken after its timeout | 1.1 / 1.3 | 1.4 / 2.2 | 2.9 / 4.4 | No |
| **The silence, and a least patience of 400 ms, from 100** | 1.1 / 1.3 | 1.3 / 1.8 | 2.2 / 3.1 | Yes |
| **Those, and pacing by the least round trip** | 1.0 / 1.3 | 1.2 / 1.5 | 1.8 / 2.6 | Yes |

Two smaller changes came with it.

- One request may follow each timeout, though the window is full. Its reply shows at once that the rest of a flight is lost. With outages of 200 ms for 15% of the time, the p90 fell from 5.3 to 3.1 s.
- A stream is asked of the peer whose window has room. With two trunks and the longest stops, that took about 0.3 s off.

**Result.** In the simulator, with real links and media, on 20 seeds each. These are the seconds from the heal until the whole region has all, at worst.

| | Before | After |
|---|---|---|
| Calm | 1.8 | 1.7 |
| All relays stop for 100 in 400 ms | 8.8 | 2.4 |
| For 300 in 1,300 ms | Over 11 | 3.7 |
| 80 ms of jitter | Over 11, and 8 seeds broke the promise | 3.0, and none did |

**Cost.** A fetch's last reply, if it is lost, is asked for 0.3 s later. The longest queue on a thin trunk is as it was.

**Tests.** `TestARegionCatchesUpThoughTheRelaysOnItsWayStutter`, the regression `a-region-catches-up-through-jitter` and the three of `window_test.go` all failed before.

**Wrong guesses.** That bytes which were both pushed and fetched used up the window. And that every silence could be left out: at 500 kbps each datagram makes one of 18 ms, and the queue grew by a fifth. So only those over 25 ms are.

**Not shown.** The real run kept no trace, so this cause fits it and is not proved for it. [Three more seeds](sixteenth-runs.md#scenes-on-a-quiet-host) broke nothing with the fix or without it.

## Open

`TestOpenBugs` runs both files.

| File | Cause | Why it stays |
|---|---|---|
| `votes-behind-base-layers` | Records go behind all media, and are sure of only 16 kbps. With 450 kbps of base layers on a trunk of 600, the region took 7.5 to 8.3 s. With a higher layer on one of 500, it took 3.5 s at most. | A larger share would come out of base layers. It was not tried. |
| `lines-after-a-long-cut` | Clients are told of 250 items a second, so that a flood fills nobody's line. After a cut of 90 s the relays had all in 2 s, and their clients not in 6. | Starting clients again from a first page would skip old chat, but sends all questions again, and a recorder needs every caption. It was not tried. |

With 18 relays that each stood still for a third of the time, in stops of up to 300 ms, whole flights were lost. Two of four seeds then still take 7 and 11 s, where three took over 11. That has no test.
