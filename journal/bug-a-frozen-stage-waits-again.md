# After an outage, a stage waited for its new speaker as if it had been playing

**Found by.** The simulator's regression `a-pause-beside-a-split-602082`, one of whose seeds began to fail after an unrelated change. Six of 100 had failed all along.

**How it showed.** The speaker had changed while a region was cut off. A far viewer's stage played again up to 0.25 s too late.

**Cause.** The viewer heard of the speaker, and asked a round trip later. Only then was a keyframe requested, and only of the high layer for the first 350 ms.

**Fix.** If a stage that keeps up with the floor is frozen, its relay asks for the new speaker's base keyframe as soon as it hears of the floor. A slot that was frozen takes its next source's base layer at once (`subscribe/frozen.go`).
One of the 100 seeds is left, by 7 ms. The second half alone left seven.

**Test.** That regression, in `TestRegressionsHoldOnOtherSeeds` with `-wide`.

**Cost.** At times one more keyframe of a base layer, and a moment of that layer on the stage.
