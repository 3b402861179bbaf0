# A follower that dropped the new speaker's tile lost that speaker

**Found by.** A tester of the core promises, once, on a squeezed trunk. Twelve tries on a wide trunk did not repeat it.

**Seen.** A follower had the next speaker as a tile, and took that tile out of its view 64 ms after `floor`. The speaker was unseen for 1.2 s, beside the last one's high layer, which `base_last` forbids.

**Cause.** The stage stays with the last speaker until a keyframe of the new one comes. Meanwhile only the tile held the new one's slot, so dropping it gave up a picture that was playing. A wide trunk hides that, since the keyframe comes at once.

**Fix.** A view that drops that tile ends the wait. The tile becomes the stage, and plays on until the higher layer can be decoded.

**Test.** `TestAFollowerThatDropsTheNewSpeakersTileGoesOnSeeingThem`, whose speaker is slow with the keyframe.

**Cost.** Such a follower's stage shows the tile's layer until that keyframe.
