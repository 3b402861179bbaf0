# What lost disks beyond a partition had recorded was not named

**Fixed.** Somebody spoke beyond a partition, and every relay there lost its disk before the heal. The recording was `ready` with what the other side saw, and said no more.
So it was with the last seconds of a recorder whose disk was lost. The seeded test found a third case with no loss: a stop during a partition gave `ready` before the far side's speakers had come.

The survivors see the same if that region has died with nothing said. They cannot know what is lacking, but they know where it would be.

| Option | Verdict |
|---|---|
| Stay `finishing` until every relay has answered | One dead relay would hold up every recording and its webhook. |
| Call that time `missing` | A recording that has all that its audience heard would be `incomplete`, and not be exported. |
| Name only regions, and lost recorders | It misses a speaker on one cut-off relay. |
| **Name each relay that was out of reach, as `unheard`** | Chosen. The state stays as it was. |

Each account has the windows in which a relay was away, and those for which that has been disproved. Both only grow, so copies and the bucket merge them in any order.
A relay disproves them by answering from a disk that is older than the window, once its copy has been merged. It gives that disk's age and no date. So does a recorder that had the relay in reach all along.
Once only the bucket has the recording, any relay that reads it does this.

**Cost.** A relay that is down is named in every recording, until it returns or is taken out. The webhook does not hear again when a name goes.

**Tests.** `TestWhatOnlyLostDisksBeyondACutHadIsNamed`, `TestAStopInAPartitionNamesTheFarRelaysUntilTheHeal` and `TestTheLastSecondsOfARecorderAreNamedOnlyIfItsDiskIsLost`.
