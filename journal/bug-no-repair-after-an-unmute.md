# After an unmute, one lost packet ended a resting encoder's picture

**Found by.** A tester of the fix for [a resting source after an unmute](bug-resting-source-after-an-unmute.md).

**Seen.** An encoder's first slide after an unmute came 5 s later, and lost its first packet. The home never asked for it. Viewers stayed on the old slide, and newcomers had none.

**Cause.** What is missing before the first packet after an unmute may be of the muted time, so it was never asked for, however late that packet came.

**Fix.** That ends at a sender report which counts exactly the packets that have come. A count that shows a loss, or a count of zero, never ends it. [A loss before that report](bug-no-picture-after-a-mute.md) is still not repaired.

**Tests.** `TestALossAfterAnUnmuteIsRepaired`, `TestNoNumberOfReportsUnsealsWhatAMutedEncodersLineLost`.
