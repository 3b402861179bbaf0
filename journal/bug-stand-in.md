# A stand-in ignored requests for keyframes, and ended without one

**Found by.** The review of the release at cb3363e.

**Requests.** A slot that waited for another layer asked only for that one. If it never came, a viewer that had lost its chain stayed frozen on the layer that it was sent.
The slot now asks for the layer that it plays too. One that is to be lowered is asked for only once the lower has stalled, since its keyframe would load a full line.

**Changes.** An intact mark lets a stream go on after a move with no keyframe. It stayed good after the slot had played the base layer, or another source.
Now it holds only for a slot's first frame, and only if no other layer of that source has been sent since.

**Cost.** A few more keyframes, within the same limits.

**Tests.** `TestAViewerOfAStandInIsGivenTheKeyframeThatItAsksFor`, `TestAChangeOfLayerAfterAMoveBeginsWithAKeyframe`, `TestAChangeOfSourceAfterAMoveBeginsWithAKeyframe`.
