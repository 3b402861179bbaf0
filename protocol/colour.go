package protocol

// ColourSpace is the first four bytes of the RTP header extension of that name: the primaries, the transfer and the matrix,
// as ITU-T H.273 numbers them, and then the range and the chroma siting. It is zero if the sender has stated none.
// VP8, which cannot state its own, is then limited BT.601.
type ColourSpace [4]byte

// Matrix is 1 for BT.709, and 5 or 6 for BT.601.
func (c ColourSpace) Matrix() uint8 { return c[2] }

// FullRange reports whether black is 0 and white 255, and not 16 and 235.
func (c ColourSpace) FullRange() bool { return c[3]>>4&3 == 2 }
