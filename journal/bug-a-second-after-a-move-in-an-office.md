# Base layers suffer for a second when an office's viewers move

**What still happens.** When an office relay dies or returns, mostly behind a rate limit, base packets can be lost, and a tile can freeze for 5 s.

**Open.**

**Found by.** The lab's [office relays](office-relays.md).

We had blamed a returning relay's first keyframes. In the simulator, a count of what entered the line in each 100 ms showed padding instead.

| Cause | Fix |
|---|---|
| A returning relay's link probed the line with up to 600 kB at once, while the office's viewers were still on it. | On a rationed line the link starts from the ration, if it knows nothing else. It sends no probe until those viewers have moved, or for 10 s. |
| A relay that died was last heard of with a light load, so its viewers came unrationed, and each surveyed the line. | A line that has shown a limit is rationed whatever the last load. |

| Simulated seeds that break a promise | Before | After |
|---|---|---|
| `a-move-to-an-office-relay` | 38 of 100 | 2 of 100 |
| The same behind a policer | 24 of 36 | 2 of 100 |
| A return to a full line behind a policer | 9 of 36 | 0 of 36 |
| The same with 0.5% of loss | 13 of 36 | 3 of 36 |

Real processes confirm no gain: 6 of 88 runs of three such scenarios broke `base_last` before, and 7 of 88 do now.
The probes do wait there. But in four of six traced failures the link's first keyframes overflowed the policer within 0.3 s, as we had first guessed.

**What failed.** Halving the new link's pace changed nothing in the simulator. It was not tried on real processes, and is the next thing to try.

**Cost.** A link that begins from a low ration may withhold higher layers for some seconds. After a relay's death, tiles wait about 0.4 s on a limited line that has room for them.

**Tests.** `TestAnOfficeRelayThatReturnsOverflowsNoBasePackets`, and the regression `an-office-relay-dies-as-its-viewers-join`.

## What is left

- A relay that dies just after its own start may leave its viewers unrationed. That is not traced.
- A viewer who moves just as the speaker changes can lack that picture for a second. The next relay needs a keyframe, and the gate may hold that.
- Behind a policer with random loss a tile can be over 3 s late. [At full size](twelfth-runs.md#the-show-outages-and-offices) one took 6.2 s, before these fixes.

**Shown by** `TestAMoveToAnOfficeRelayNeverBreaksAPromise`, with a mark for each of two symptoms: an overflow, and a viewer who lacks one picture. They came on 2 and 5 of 200 seeds, and after changes elsewhere on 3 and 3.
