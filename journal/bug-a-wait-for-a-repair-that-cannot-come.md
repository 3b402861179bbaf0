# A relay waited for the repair of a packet that was lost with its link

**Found by.** A sweep of new seeds in the simulator. In seed 8800171 of short stops, a viewer lacked one base layer for a second beside higher layers.

**Cause.** The trunk lost a packet while the gateway was stopped, and then the link ended. The gateway asked its next link for that packet, but its ticket was spent, so the parent sent nothing and said nothing.
The gateway waited the usual 0.35 s for a repair before it asked for a keyframe.

**Fix.** A parent that cannot send a missing packet since the last keyframe takes that for a need of a keyframe, unless the old way still brings the stream.

**Cost.** None: that keyframe was needed anyway.

**Test.** `TestAPacketThatWasLostWithItsLinkDrawsAKeyframeAtOnce` failed before. The seed passes.
