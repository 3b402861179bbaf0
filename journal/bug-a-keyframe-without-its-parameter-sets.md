# The Go client handed up an H.264 keyframe without its parameter sets

**Found by.** A tester of the fixes for resting sources, with ffmpeg and a plain picture.

**Seen.** A viewer's line lost the packet with the SPS and PPS. `OnFrame` got the keyframe without them, and then 4 s of frames that could not be decoded.

**Cause.** The client waited for a gap before a keyframe's slice only if that was alone in its packet, or a fragment. Small slices come aggregated.

**Fix.** Only a packet with an SPS needs nothing before it. The client's own test for slices is gone.

**Cost.** None.

**Test.** `TestAnH264KeyframeWaitsForItsParameterSets`.
