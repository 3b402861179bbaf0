# A caption that was typed backstage reached the audience and the recording

**Found by** a tester of the player. It was shown over the next live speaker.

**Cause.** A post was marked as backstage if its author rehearsed. A captioner stands in the audience, so theirs never was.

**Fix.** The relay marks a caption whose author waits for the meeting to go live. It does not refuse it, since a refusal ends `trunkline caption`.

**Cost.** The caption of the last live sentence is lost to the audience if it is sent after the host's press.

**Test.** `TestARecordingHasNothingThatWasKeptFromTheAudience`.
