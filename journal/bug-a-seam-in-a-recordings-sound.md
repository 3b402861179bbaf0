# A recording's sound has a seam where mixing begins or ends

**What still happens.** Where voices begin or cease to overlap, a recording's volume is slightly off for 40 ms.

**Open.** On a steady tone, the two packets after such a change are up to 1.5 dB off. All others are within 0.5 dB.

**Cause.** [Pieces with one voice are copied, and the others encoded anew](playing-a-recording.md#voices). A decoder carries its state across that change, from one encoder's packets to another's. The stored voices are whole.

**Tried.** To take the encoder's delay of 2.5 ms out of a mixed piece, so that both encoders' frames lie alike. The seam into mixing stayed as it was.
The piece's last frame then lacked the next piece's first samples, and the seam out of it grew to 4 dB.

The encoder cannot be given a decoder's state, and makes no frames that stand alone. Nor can a sender's packets be changed without encoding them anew.

**What to build.** An export could encode all of its sound in one run, for about 110 s of CPU in 90 minutes. Every lone voice would then be encoded twice, and playback would keep the seam.

`TestAVoiceKeepsItsLevelWhereMixingBeginsAndEnds` shows it.
