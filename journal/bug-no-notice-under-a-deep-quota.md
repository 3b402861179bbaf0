# Under a deep quota pictures stopped with no notice, and saved sessions were refused

**Found by.** The review of the release at cb3363e.

**How it showed.** Under a quota of a third or less, pictures and sound stood for up to 15 s with no `status`. Resumes got `no_quorum` while their cell ran.
Between 34 and 40% the governor's model never caught up.

**Causes and fixes.**

| Cause | Fix | Test |
|---|---|---|
| A notice was made only in a visit, and visits are what is late. | `Shard.Explain` makes overdue reviews ten times a second. | `TestANoticeDoesNotWaitForAVisit` |
| Signalling had slices of 0.5 ms. Notices and saves waited 400 ms. | A slice is half of a period's quota, up to 10 ms. They wait 40 ms. | `TestALoopThatIsShortOfCPUWakesLessAndSavesNoLater`, `notice-waits-under-a-deep-quota-*` |
| A quota's stops of 150 ms counted as a stutter, so a whole region gave its trunks away. | Under a quota only stops of 400 ms count. | `TestOnlyLongStopsOfAQuotaAreAStutter` |
| Viewers were given up below 34% of the usual CPU, but stages need 40%. | They are given up when their stages alone run 400 ms late, below 44%. The last step counts as 20%, and not 24%. | `TestEveryQuotaIsSettledOn`, `quota-of-23-percent`, `mild-quota-stops-stages-*` |
| Each move began the 1.8 s before the notice of a lower layer again. | A client that comes without the layer is told at once. | `notice-clock-starts-again-at-a-move-*` |
| A handshake that the relay had no CPU for was called `last_mile_congested`. | It is `overloaded`. | `TestALateRelayDoesNotBlameALineForASlowHandshake` |

The cases at 23% and 35% are back in `TestAQuotaIsMetAndLeftBehind`, and the pause of 1 s in `TestOnlyALongPauseCostsLayers`.

**The simulator's model changed in three places,** each to what the real loop does. Costs and limits are as they were.
Messages get the loop's real slice. Queued answers to ICE checks no longer keep `Poll` from being called, which they did for 5 s on end. After a long stop the backbone runs before a client is greeted.

**What failed.** A fixed slice of 10 ms made a turn last many periods of a small quota, and links and saves starved: 19 of 574 harsh seeds failed, against 18 before.
Every fixed threshold for giving viewers up, from 25 to 34%, broke either the quota of 23% or one of 32%.

**Result.** Of the 574 harsh seeds from 1 to 1000 that have a throttle or stutter and no policer, 18 failed before and 9 after. [What is left](bug-quota-below-the-fixed-work.md) is open.

**Cost.** A relay under a quota saves in smaller batches. It keeps its clients through stops of up to 400 ms, and hands them over only by placement.
