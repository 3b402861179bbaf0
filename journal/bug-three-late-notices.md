# Three ways in which a notice came after 3 s

**Found by.** The simulator's sweep: seeds 406, 427, 453, 487 and 800 of its lag mode.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A picture stood for a second or so, and then played at the base layer, with no notice for 3 s in all. | The standstill and the lower layer each had a wait of 1.8 s. | The wait for a lower layer counts from the last frame of the layer that is due. | `TestAStandstillBeforeALowerLayerCountsTowardsItsNotice` |
| A client said in its join that a picture had long stood, and was told only a quarter of a second later. | Nothing woke the relay for it until its view or its handshake came. | The join does. | `TestAStandingPictureHasItsNoticeBeforeTheHandshakeEnds` |
| A follower took a tile for its stage, and never got that tile's high layer. | Its new relay followed a speaker whom it could not yet name, and left the client with its last relay's floor for as long as the list took. | After 1.8 s a follower is told that nobody speaks. | `TestAFollowerDoesNotGoOnBelievingInItsLastRelaysSpeaker` |

Those five seeds pass, and 255 and 411 already did. Of the 9 that failed among 800 new seeds, only one does, and no other of the 800 has begun to fail. [The others have other causes](bug-notices-missed-through-several-moves.md).

**Cost.** A layer that stalls for a second before the base layer stands in may now get a notice, where it had come back just in time before. Behind a lagging trunk, a follower that has moved may show no speaker for a moment.
