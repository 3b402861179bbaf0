# An empty relay was dealt nearly all of a failed neighbour's clients

**Found by.** Runs of `harborline.yaml` at full size on one saturated machine, [in the eighth check](eighth-check.md#the-all-hands).

**How it showed.** After a region's second crash, displaced viewers' pictures came back after 3.0 to 3.9 s, in about one run of three.

**Cause.** A relay's [shares](placement.md#the-displaced-by-room) levelled its neighbours' attendees. The first crash's relay had restarted and stayed nearly empty, so it got 300 to 500 resumes at once.
With its part of the busy machine it answered about 150 a second. Traces in clients and relays gave this for the slowest viewers:

| From the crash | What happened |
|---|---|
| 0 s | The viewer joins on its spare, and its ping waits behind the other joins. |
| 1.1 to 1.2 s | It gives that relay up for silent, and dials the next region, which its shares name. |
| 1.8 to 1.9 s | It joins there, or on a neighbour. |
| 2.3 to 2.7 s | Media is up. A viewer with no marks may then wait another second for a keyframe. |

At babbbbc the traces show no such rush. The likely reason is the later rule that [a region in which most relays are overloaded hands nobody on](bug-quota-below-the-fixed-work.md), which leaves a restarted relay empty. That was not tried alone.

**Fix.** Beyond 100 clients, a neighbour is dealt no more than the others that have room. `TestAnEmptyNeighbourIsNotDealtAllOfAFullRelaysClients` shows it.
One row of `TestSharesLevelTheNeighboursAsFarAsTheyHaveRoom` expected 150 of 200 clients on one relay, and now expects 102. `TestASmallRushStillLevelsTheNeighbours` holds that row at half its size.

**Result.** `harborline-sound.yaml` ran on 32 cores with all its attendees and tracing, for 48 s: the first crash at 8 s, no squeeze, and a crash of us-east-1 at 40 s. All runs but one of babbbbc were void, since the lab lagged.

| Build | Most displaced clients on one relay | Breaches of `resume_3s` | Worst resume, s |
|---|---|---|---|
| babbbbc | 104, 131, 98 | 0, 0, 0 | 1.86, 1.99, 1.84 |
| 1492b902, in turn with babbbbc | 308, 210, 493 | 42, 0, 202 | 3.83, 2.83, 3.87 |
| 1492b902, in turn with the fix | 216, 451, 193 | 0, 46, 0 | 2.76, 3.51, 2.93 |
| The fix | 110, 105, 120 | 0, 0, 0 | 1.97, 1.93, 2.12 |

The last run of 1492b902 broke another promise, whose name was not kept.
On 8 saturated cores, with four relays in the region and three crashes, 1492b902 had 72, 222, 29 and 217 breaches, babbbbc had 12, 287 and 99, and the fix had 0, 23, 0 and 0. The lab lagged in those too.

**Cost.** A large crash no longer levels its region at once. Full neighbours take more of the clients, and may lower their pictures until ordinary moves fill the empty one.

**What is left.** A relay with few neighbours that have room still gives each over 150, and on a saturated machine some of those are late. So does `short-of-cpu.yaml`, whose crashed relay has one neighbour. [That is open](bug-quota-below-the-fixed-work.md).

**Wrong guesses.**

- Shedding did not withhold a newcomer's tiles. With no quota a relay stops no picture, and the slots that waited lacked a keyframe that they could use.
- A relay that is not yet crowded reads about one join in each turn. Slices of signalling that grew to 10 ms in a rush gave 74, 13, 64 and 21 breaches on the 8 cores, since handshakes then took the CPU. Not kept.
