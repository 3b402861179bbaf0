# The all-hands collapsed on a machine that was a little short of CPU

**Found by.** The review of the release at cb3363e. The second half was found by runs of the fix at full size, and then with slower joins and more crashes.

**How it showed.** With no quota and a core or so too few, 12,000 attendees had up to a million violations of four promises. Twelve relays on two cores had 9,000 to 37,000.

| Cause | Fix | Test |
|---|---|---|
| A wait for a core was taken for a stutter, so relays closed their trunks and sent their clients to each other. | A gap that was mostly spent on a run queue is no stop. | `TestAWaitForACoreIsNoStutter` |
| Load went by `GOMAXPROCS`, so joins went on, and waiting counted as work and started shards. | A relay that waits for 30% of the time is *crowded*. It saves CPU as under a quota, starts no shard, and shuts at 60%. | `TestARelayThatWaitsForACoreSavesCPUAndThenShuts` |
| The governor needed 1.6 s of unbroken lateness, and rose between speakers. | Late time adds up, and a cut stands for 4 s. | `TestLatenessAtEachChangeOfSpeakerIsMetAndDoesNotFlap` |
| Overloaded relays refused the displaced. | No resume is refused for CPU, and both clients join in spite of such a `hello`. | `TestAnOverloadedRelayRefusesOnlyNewAttendees`, `TestADisplacedClientJoinsTheFirstOverloadedRelay`, `placement.test.js` |
| Each refused client dialled every relay. | A `hello` says that a region is `shut`. | `TestAFirstJoinDialsOneRelayOfARegionThatIsShut` |

## It still admitted too many

The first fix shut a relay only when it had nothing left to give up, and opened it at the first small rise. An open relay then got all whom its neighbours had refused: one went from 88 to 179 in two seconds.
With ten relays on one core, joins over 20 s and three crashes, two runs had 3,764 and 13 violations.

| Fix | Test |
|---|---|
| It shuts from step 3, and stays shut until all layers are back. | `TestAContendedRelayShutsWhileItHasSomethingLeftToGive` |
| Once it has had to cut, it grows by 5% and two attendees a second. | `TestAContendedRelayNearItsLimitTakesNoRush` |

**What failed.** Shutting from step 3 alone had 19 and 0 violations in runs of that kind, and with slow growth 22 and 0. Staying shut as well had 1 and 4. The machine was shared, and the number admitted varied twofold between runs, so these show little but that the thousands are gone.
A wrong guess: that repeated DTLS flights slowed the displaced. Handshakes were 8% of the relay's CPU just after a crash.

**Still open.** Those last violations are pictures that return after 3.0 to 3.4 s. A hundred resumes take a relay with a sixth of a core up to 1.9 s, and the last of them then wait for a keyframe.
`crash-under-a-mild-quota-7101005.yaml` in [the quota's page](bug-quota-below-the-fixed-work.md) shows the same fault in the simulator, where no relay waits for a core.

**Cost.** [The figures](earlier-measurements.md#a-crowded-machine) have the attendees served, their layers and the switch times. A crowded relay's links take 1.2 s to find a hung neighbour, and not 0.4.
With 48 relays and the lab using 85% of six cores, which the last release also bore, the asked-layer share was 0.980 against its 0.984, in one void run each.
