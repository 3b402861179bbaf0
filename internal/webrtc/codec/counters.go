package codec

// SetCounters gives a payload that Rewrite has made other values in the counters that it has.
func (d VP8) SetCounters(rewritten []byte, pictureID uint16, tl0 uint8) {
	tl0At := 2
	if d.afterID != 0 {
		rewritten[2], rewritten[3], tl0At = byte(pictureID>>8)|vp8LongPictureID, byte(pictureID), 4
	}
	if d.has&vp8HasTL0 != 0 {
		rewritten[tl0At] = tl0
	}
}
