# The Go client lost H.264's parameter sets

**Found by.** A tester of the clients, with x264's clips and ffmpeg as the decoder.

| How it showed | Cause |
|---|---|
| With an encoder that gives its sets once, the picture never returned after the sender's failover. | Only the old relay had kept them. |
| With two PPS, no frame could be decoded. | The packetizer's library keeps one of each kind, and sends them only as a pair. |

**Fix.** The client passes its payloads through the relay's own framer, which keeps every set and opens each keyframe with them. A frame whose units a relay would drop is now an error of `WriteFrame`.

**Tests.** `TestEveryKeyframeOfH264HasAllItsParameterSets`, `TestAFrameThatIsNotAnnexBIsRefused`.
`TestFramesSurvivePacketizing` had an SPS of three bytes and a frame with no first slice, which no relay passes on. It now has valid ones.

**Cost.** None on the wire for an encoder that repeats its sets.
