# A late keyframe of the last speaker froze a recording's stage

**Found by** the outside check (`recorders`, seed 41). The recording had no picture for 1.8 s, though its copies stored them all.

**Cause.** A recorder in the recording's region saw a change of speaker 0.1 s after one abroad, and took one more keyframe of the last speaker.
The copies had the next speaker's pictures from the recorder abroad. A nearer recorder's keyframe always took the stage, and there is no way back without another keyframe. That can be 10 s away.

**Fix.** A camera that has just given up the stage does not take it back with pictures that end within half a second, while the next goes on. The stage is chosen as it is played, so stored recordings gain too.

**Not chosen.** To treat all recorders alike here. In a partition the nearer one's speaker must win, even against a longer shot from beyond it.

**Test.** `TestTheLastSpeakersKeyframeFromALateRecorderDoesNotFreezeTheNext`. At first it passed without the fix, since its next speaker had a keyframe each second.
