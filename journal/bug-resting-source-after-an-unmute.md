# A resting source did not come back after an unmute

**Found by.** A tester of the two clients.

**Seen.** A screen or an encoder that sent nothing new was not listed after an unmute, or when its sender was brought on stage.

**Cause.** A source is listed at its first packet, and nobody can ask for one that is not listed. The mute had also thrown its kept picture away.

**Fix.** When a track that has sent before is published again, its home asks for a keyframe. An encoder may make none at rest, so it is listed at once.
If it has sent nothing meanwhile, it goes on from its kept picture. What its line may have lost while it was muted is never asked for.

Only encoders keep their picture. Another client can end a share and begin the next, and must not have the first shown again.
An encoder that drew while it was muted, and makes no keyframe when asked, is [listed with `source_stalled`](bug-no-picture-after-a-mute.md) until it does. Its picture could be had only from the muted time.

**Cost.** One keyframe for each layer at an unmute. A muted encoder keeps up to 2 MB for each layer while it rests.

**Tests.** `TestARestingSenderIsAskedForAKeyframeWhenItMaySendAgain`, `TestARestingEncoderShowsItsPictureAgainAfterAnUnmute`, `TestAnEncoderThatDrewWhileMutedIsListedWithNoOldPicture`, `TestWhatAMutedEncodersLineLostIsNeverAskedFor`.
