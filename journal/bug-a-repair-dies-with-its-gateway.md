# The lab blamed a relay for a repair that died with a gateway

The fault was the audit's. The tile stands for just over a second after a crash, where 3 s are promised.

**Found by.** A full-size run of the all-hands, with two breaches of `base_last` just after a transit relay's crash. The simulator shows the same words on 1 of 200 seeds of a small copy, and that seed was traced.

**How it shows.** One tile gets nothing for a little over a second, with no notice, while its viewer's stage plays the high layer.

**Cause.** Three things meet:

1. A trunk loses a base packet, and its gateway crashes before the repair. The packet's [ticket](../internal/backbone/cascade/doc.go) for that region is spent, so no other relay may send it. Only a keyframe mends the stream.
2. That layer has just had a keyframe, so the sender may not be asked again for 1.08 s. In the trace, the lost packet was part of that keyframe.
3. The trunk is taken over in under 400 ms. The audit counts a packet that was lost at random as one that the relay could have had, so it sees a base layer that flows.

The relay asked for a keyframe 450 ms before the sender could be asked, so asking sooner would not have helped.

**Why no relay can mend the picture in time.** It plays again only with the lost packet, a new keyframe, or another layer.

| Way | Why not |
|---|---|
| Send the packet again | Where the gateway had it from a trunk, no copy is left on this side of that trunk, so it would cross that one twice. Parity over it is a copy too. |
| Make its ticket again, where a neighbour has a copy | The far end knows which link sequence number it lacks, but not which packet that was. Only the dead gateway knew where it had dealt the ticket. It may be on another trunk, and then the packet enters the region twice. |
| Ask the sender sooner | It breaks `keyframe_rate`. |
| Send another layer of the source | The viewer has not asked for it, and it is a higher one. |
| Stop the viewer's higher layers | That alone would satisfy the audit. Every stage would stand too, to no gain for the tile. |

**Fix.** A layer is withheld only if it reached the relay and could be decoded there, and this relay never had the packet. The audit now matches a crashed gateway's losses of its last second with the parity rows that arrived.
A packet that no decoder could rebuild from those breaks the stream at that relay until its next keyframe. Any other random loss still counts as repaired, and another attendee who plays the layer still proves that the relay had it.

**Tests.** `TestOnlyALossThatACrashLeftBeyondRepairIsNotDecodable` has what is excused and what is not. The scenario of `TestNoRelayIsBlamedForARepairThatDiedWithAGateway` failed on 3 of 200 seeds before, and on none of 400 after.
The test first ran only 80. An independent reader asked for all 400, and two then failed: the audit took the keyframe that had lost the packet for the next one.
