# A slot's timestamps went back

**Found by.** The review of the release at cb3363e.

A speaker's line held two seconds of sound up, and then delivered them at once. That put an audio slot ahead of its clock. At the next voice the slot took a lead of over a second for a lag, and went back to its clock.
A video slot did the same after a replay of over a thousand frames.

Both now go on from their last timestamp whenever that is ahead (`runOn`). They tell a lead from a wrapped lag by when they last sent.
An audio slot also follows no leap far beyond its clock, which every later voice would have inherited. It costs nothing.

**Tests.** `TestAnAudioSlotsTimestampsNeverGoBack`, `TestAVideoSlotsTimestampsNeverGoBack`.
