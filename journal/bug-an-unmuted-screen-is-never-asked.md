# A still screen that failed over in a mute was not listed at the unmute

**Found by** a tester of the promises, in 9 of 32 meetings whose new connection lost its opening frames.

**Cause.** A PLI needs the layer's SSRC, which only a packet tells. So the request that the unmute makes was never sent. The tester had blamed the test for a returning track.

**Fix.** Such a layer is asked by a `keyframe` message, if its sender takes those. It costs nothing.

**Test.** `TestAnUnmuteAsksForAPictureThoughNoPacketHasEverCome`.
