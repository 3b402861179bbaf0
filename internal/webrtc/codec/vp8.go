// Package codec reads the little that a relay must know of a payload: where frames start, which
// are keyframes, and the VP8 counters that must run on when a slot changes its source.
package codec

// Bits of the VP8 payload descriptor (RFC 7741, section 4.2).
const (
	vp8Extended  = 0x80
	vp8Start     = 0x10
	vp8Partition = 0x07

	vp8HasPictureID = 0x80
	vp8HasTL0       = 0x40
	vp8HasTID       = 0x20
	vp8HasKeyIndex  = 0x10

	vp8LongPictureID = 0x80
	vp8Interframe    = 0x01 // in the frame's own first byte
)

// VP8 is where a payload descriptor keeps its fields. An offset of zero means that the field is absent.
type VP8 struct {
	Len     uint8
	afterID uint8 // the offset that follows the picture id
	has     uint8 // vp8HasTL0, and vp8Flat
}

// vp8Flat is a bit that the descriptor's second byte does not use.
const vp8Flat = 0x01

// ParseVP8 reads the descriptor of a payload, which must also hold at least one byte of its frame.
func ParseVP8(payload []byte) (d VP8, ok bool) {
	if len(payload) < 2 {
		return VP8{}, false
	}
	if payload[0]&vp8Extended == 0 {
		return VP8{Len: 1}, true
	}
	flags := payload[1]
	d.Len = 2
	if flags&vp8HasPictureID != 0 {
		if len(payload) < 3 {
			return VP8{}, false
		}
		d.Len += 1 + payload[2]>>7
		d.afterID = d.Len
	}
	if flags&vp8HasTL0 != 0 {
		d.has = vp8HasTL0
		d.Len++
	}
	if flags&(vp8HasTID|vp8HasKeyIndex) != 0 {
		d.Len++
	}
	if len(payload) <= int(d.Len) {
		return VP8{}, false
	}
	return d, true
}

// Flat returns a descriptor whose Rewrite puts every frame into the lowest temporal layer.
func (d VP8) Flat() VP8 {
	d.has |= vp8Flat
	return d
}

// CountsTL0 reports whether the payload has a TL0PICIDX, and is rewritten as of the lowest temporal layer, which that counts.
func (d VP8) CountsTL0(payload []byte) bool {
	return d.has&vp8HasTL0 != 0 && (d.has&vp8Flat != 0 || payload[1]&vp8HasTID == 0 || payload[d.Len-1]>>vp8LevelShift == 0)
}

// Growth is how many bytes Rewrite adds: one for a 7-bit picture id, else none.
func (d VP8) Growth() int {
	if d.afterID == 3 {
		return 1
	}
	return 0
}

// Rewrite appends the payload to dst with new values in the counters that it has. The picture id
// always gets 15 bits, so that its width does not change with the source.
func (d VP8) Rewrite(dst, payload []byte, pictureID uint16, tl0 uint8) []byte {
	start, tl0At := len(dst), 2
	if d.afterID != 0 {
		tl0At = 4
		dst = append(dst, payload[0], payload[1], byte(pictureID>>8)|vp8LongPictureID, byte(pictureID))
	}
	dst = append(dst, payload[d.afterID:]...)
	if d.Len != 0 {
		dst[start] &^= vp8Noted
	} else if len(payload) > 0 {
		dst[start] &^= h264Noted
	}
	if d.has&vp8HasTL0 != 0 {
		dst[start+tl0At] = tl0
		if d.has&vp8Flat != 0 && payload[1]&vp8HasTID != 0 {
			dst[start+int(d.Len)-1+d.Growth()] &= vp8KeyIndex
		}
	}
	return dst
}

func inspectVP8(payload []byte) (Info, bool) {
	d, ok := ParseVP8(payload)
	if !ok {
		return Info{}, false
	}
	first := payload[0]&(vp8Start|vp8Partition) == vp8Start
	return Info{MayStart: first, Key: first && payload[d.Len]&vp8Interframe == 0}, true
}

// VP8Area returns the pixels of the picture whose keyframe a payload opens, or zero if it does not say.
func VP8Area(payload []byte) int {
	d, _ := ParseVP8(payload)
	width, height := vp8Size(payload[d.Len:])
	return width * height
}
