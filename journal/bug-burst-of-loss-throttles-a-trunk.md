# One burst of random loss held a wide trunk to 38 kbps

**Found by.** A regression scenario of the simulator, after an unrelated change had reshuffled its losses.

**How it showed.** A second after a drain, every stream on a trunk with 2% of loss in bursts stood for 0.9 s, lost packets and needed a keyframe. We first blamed the handover, which had no gap at all.

**Cause.** Several runs of loss raise a doubt, and the link is paced at the rate that passed among them until a train has checked. But only the latest run was recent enough to be measured, and nothing passes within a run.
Three trains then passed at growing rates, while the pace stayed where it was.

**Fix.** Fewer than four runs give no rate, so the link keeps its pace while it is checked. A train that passes whole raises the pace with the guess.

**Tests.** `TestBurstsOfRandomLossDoNotHoldAWideTrunkUp`: a packet waited over 500 ms on 25 of 600 seeds, and now on none. The scenario is `clients-move-to-a-region-that-is-cut-off-too-11491`.

**Cost.** A trunk that really has been squeezed, and shows it in few runs, overflows for one train longer.
