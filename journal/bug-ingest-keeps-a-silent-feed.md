# A silent SRT encoder kept the stage, and the command missed its removal

**Found by** a tester of the connectors, with a caller that stayed connected and sent nothing.

**Cause.** The timeouts were the connections', which keep-alives reset. Only a write learnt that the session had ended.

**Fix.** The gate times how long no picture and no sound has come, for RTMP and SRT alike. The sender also watches the session. If that has only expired, as after minutes off the network, it begins another.

**Tests.** `TestAnEncoderThatSendsNoMediaIsCutOff`, `TestAFeedOutlastsItsSession` and `TestAFeedFindsAnotherRelayAndLearnsOfItsRemovalWhileSilent`.
