# One long Opus packet ended every relay that had a listener

**Found by.** The review of the release at cb3363e.

`ffmpeg -b:a 510k -pkt_size 1400` was enough. A visit pads its packets to the size of the largest, out of an array of 1,232 zeros.
Sound is never cut, so a packet can have 1,455 bytes, and padding a short one to that read beyond the array.

A longer array would have hidden a second fault: the other packets, video too, grew beyond what a 1,280-byte path carries, and would be lost with the long one.
So `allowedPadding` now judges all padding, and leaves a packet as it is where padding would take it past 1,232 bytes.

**Cost.** A visit with such a packet takes more sends.

**Tests.** `TestALongAndAShortPacketOfSoundInOneVisit`, `TestNoPacketIsPaddedBeyondANarrowPath`, and with real processes `TestOneSpeakersLongOpusPacketsEndNoRelay`.
