# A keyframe was spent off air

**Found by.** `scenarios/faults/panels.yaml` on real processes, seed 5760 at half its audience: two breaches of `base_last`. It did not repeat.

**Showed.** A panel ended, and two viewers asked for a far sender who had been left out. A keyframe reached their relay 0.28 s later, and they had nothing of it for another second.

**Cause.** Inferred from those times, and then shown in a test. Each relay hears of a scene by itself. If the viewers' relay hears before the sender's home, its request makes a keyframe that is marked as off air.
The audience may not start there, and the gate is shut.

**Fix.** A request states the asker's version of the scene. A home that has an earlier one, with the source off air, waits for the news, or for one keyframe interval.

**Test.** `TestNoKeyframeIsSpentOffAirForAViewerWhoKnowsALaterScene`.

**Cost.** While a home lags behind a scene, the crew's keyframe can be a second late.
