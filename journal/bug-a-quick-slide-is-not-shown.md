# The second of two quick slides was sometimes never shown

**Found by.** The full suite, in the test of [a canvas at rest](bug-resting-canvas-after-a-move.md).

**Seen.** A shared canvas drew two slides 40 ms apart, and rested. A browser viewer kept an older slide for good. With five such meetings on three cores, 4 of 19 runs had one.

**Causes.** There were three, found by logging each frame at the track, the relay and the viewer.

| Where it was lost | Fix |
|---|---|
| The viewer's Chromium had all the frame's packets, and did not decode it. It waits for a frame of each lower temporal layer since the keyframe, and the encoder had dropped that one. The copies stuck in the same place. | A resting source's VP8 is sent as one temporal layer. A slot counts `TL0PICIDX` itself, which also went backwards at each copy. |
| It was decoded, and the video element never showed it. The last of some copies, due in the same millisecond as another, was skipped too. | The library takes a skipped last frame from the track (`web/src/skipped.js`). The last copy is dated 5 ms after the others. |
| The sender's Chromium dropped it for its frame rate, before any statistic counted it. So the library saw no reason to repeat it. | The library repeats every screen that comes to rest, until a repeat has been the track's only frame and each layer has sent it. |

A thinned slot or a replay could also leave out a resting source's last frame, and then its copy. Now no copy is left out.
A repair from before the newest keyframe was kept ahead of that, and stopped all copies. Now it is not kept.

**Wrong guess.** That the sender had been cleared: it had sent as many frames as it had counted.

**Rerun.** With 24 pairs of slides in each run, 0 to 45 ms apart, five meetings on three cores: 3 of 10 runs failed before the last fix, and none of 15 after it.

**Cost.** One more frame after each slide, and after each frame of a screen that draws less than every 2 s. A viewer of a screen or an encoder must have every lost frame repaired, or a keyframe: it cannot pass over one of a higher temporal layer.
A newcomer's copies have all temporal layers. Each slot holds up to two more decoded pictures. Only a Chromium that has `VideoFrame.metadata` finds skipped frames.

**Tests.** `TestTheSecondOfTwoQuickSlidesIsShown`, `TestASlideThatFollowsAtOnceIsShown`, `TestALastSlideThatTheVideoSkipsIsShown`, `TestARestingSourcesFramesAreSentAsOneTemporalLayer`,
`TestANewcomerIsSentEveryCopy`, `TestAPacketFromBeforeTheKeyframeStopsNoCopies`, and `web/test/resting.test.js`.
