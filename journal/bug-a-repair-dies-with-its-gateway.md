# A tile stands for just over a second when its repair dies with a gateway

This is open.

**Found by.** A full-size run of the all-hands, with two breaches of `base_last` just after a transit relay's crash. The simulator shows the same words on 1 of 200 seeds of a small copy, and that seed was traced.

**How it shows.** One tile gets nothing for a little over a second, with no notice, while its viewer's stage plays the high layer.

**Cause.** Three things meet:

1. A trunk loses a base packet, and its gateway crashes before the repair. The packet's [ticket](../docs/safety.md) for that region is spent, so no other relay may send it. Only a keyframe mends the stream.
2. That layer has just had a keyframe, so the sender may not be asked again for 1.08 s. In the trace, the lost packet was part of that keyframe.
3. The trunk is taken over in under 400 ms. The audit counts a packet that was lost at random as one that the relay could have had, so it sees a base layer that flows.

The relay asked for a keyframe 450 ms before the sender could be asked, so asking sooner would not have helped.

**Ways out, none of them tried.**

| Way | Why not |
|---|---|
| Ask the sender sooner | It breaks `keyframe_rate`. |
| Make a spent ticket again for a packet that the far side lacks | `no_loops` and `one_copy` rest on each ticket existing once, with no clock and no right route. This is the way to try. |
| Stop the viewer's higher layers | Every stage would stand too, to no gain for the tile. |

**Test.** `TestATileGoesOnWhenItsRepairDiesWithAGateway`. Its trunk loses 5%, and 3 of 120 seeds show it.
