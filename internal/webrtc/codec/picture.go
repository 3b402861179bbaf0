package codec

import (
	"encoding/binary"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"trunkline/internal/base/media"
)

// Picture is what a keyframe says of itself.
type Picture struct {
	Width, Height int
	// Codec is its name in WebCodecs.
	Codec string
}

// Describe reads a whole keyframe of VP8, or of H.264 in Annex B.
func Describe(format media.Codec, keyframe []byte) (p Picture, ok bool) {
	if format == media.VP8 {
		p.Width, p.Height = vp8Size(keyframe)
		p.Codec = "vp8"
		return p, p.Width*p.Height > 0
	}
	var units h264.AnnexB
	if units.Unmarshal(keyframe) != nil {
		return p, false
	}
	for _, unit := range units {
		var sps h264.SPS
		if h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS && sps.Unmarshal(unit) == nil {
			return Picture{sps.Width(), sps.Height(), fmt.Sprintf("avc1.%x", unit[1:4])}, true
		}
	}
	return p, false
}

// vp8Size is zero unless the bytes open a keyframe (RFC 6386, section 9.1).
func vp8Size(frame []byte) (width, height int) {
	const startCode, sideMask = "\x9d\x01\x2a", 0x3fff
	if len(frame) < 10 || frame[0]&vp8Interframe != 0 || string(frame[3:6]) != startCode {
		return 0, 0
	}
	return int(binary.LittleEndian.Uint16(frame[6:]) & sideMask), int(binary.LittleEndian.Uint16(frame[8:]) & sideMask)
}
