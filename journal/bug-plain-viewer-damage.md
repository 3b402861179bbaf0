# Viewers with no header extension got damaged video

**Found by.** The review of the release at cb3363e.

Plain WHEP players had 1.4 to 8% of their packets end in 256 zeros or more. RTP counts its padding in one byte, so the edge puts more than 255 bytes
into the header extension. A viewer that negotiated none got it all at the end, where the count wrapped.

`allowedPadding` now leaves such a packet unpadded. An extension that holds only padding would be legal too, but a player that asked for none is the least likely to have been tried with one.

**Cost.** Such a viewer takes a few more sends.

**Test.** `TestAViewerWithNoHeaderExtensionsGetsWhatWasSent`.
