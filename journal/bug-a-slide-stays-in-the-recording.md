# A slide that a host had taken down stayed in the recording

**Found by** a tester of the player. A wrong slide was live for 1.2 s, and stood for 17 s in the replay and the MP4. The last camera's face froze likewise.

**Cause.** A screen may rest, so players hold a picture until the next. Nothing recorded that the stage had become empty.

**Fix.** When the source of its last picture has gone and no other picture follows, a recorder writes a black VP8 keyframe of 48 bytes (`internal/recording/blank.go`).
The first plan was a new track of marks. That needed a rule in the index, the segment, the player and both exports, and an older relay would have dropped it. A picture needs none, and the format is unchanged.

A blank must not hide what the audience still saw:

- It names its source, and ends only that source's picture. It ends none that another copy goes on with. A first version allowed 150 ms of that, and so lost a camera's last picture in one run of 25.
- A recorder that is cut off loses sources that live on. Its blank does not end a slide that was recorded from a better vantage.
- A recorder that was stopped for seconds writes none.
- A source that is listed again is asked for a new keyframe. A copy takes no sample twice, so the cached one would have left the stage black.

A mute's span leaves a blank in, however late that comes.

The same mistake stood in one more place. When a second share ended, the first one's picture kept its old date, and so replaced the second's resting slide too early.

**Not mended.** Recordings that were made before have no blanks.

**Tests.** `TestAPictureLeavesTheStageWithItsSource`, `TestABlankEndsOnlyAPictureThatTheAudienceLost`, `TestAScreenThatIsListedAgainIsAskedForANewKeyframe`, and with browsers, the player and both exports `TestARecordingHasNothingThatWasKeptFromTheAudience`.
