# Behind a policer, higher layers went on while base packets were lost

**Found by.** The review of the release at cb3363e.

To trace it we drew last miles with a policer of 0.7 to 5 Mbps and up to 2 s of tokens, eight to a run, and logged each packet. There were three causes.

| Cause | Fix | Breaches of `base_last` in 1,600 lines |
|---|---|---|
| | | 151 |
| A policer cuts a keyframe off, which is one run of losses. A doubt needed four, so it happened again at each switch. | A burst that loses its end raises a doubt. The train that settles it is larger than that burst. | 78 |
| The tokens ran out seconds after the join. | A new line gets 512 kB of padding in its first second. | 22 |
| Under jitter a policer passed for a shallow queue, and one train on saved tokens then tripled the estimate. | Every link that drops with no clear queue must pass three tails. | 6 |

Smaller ones: a doubt expired unsettled because its train waited for ever behind frames, and a higher layer could start during a doubt.
With those, 1 of 2,400 lines broke the promise.

`TestABurstThatIsCutOffRaisesADoubt` and the regressions named `a-policer-…` and `policed-last-mile-…` show them.

**Cost.** 512 kB for each connection, which is about 2.5% of a minute's usual view. On ample lines the asked-layer share (0.999) and the join (274 ms) did not move.
A survey of 288 kB left 25 breaches where 600 kB left 15, before the third fix. A deeper bucket than the survey is [still found late](bug-policer-begins-unseen.md).

**Not kept.** The rule for cut bursts on trunks too: 41 breaches in 500 seeds with it and without, and trees left a flooded trunk later.
