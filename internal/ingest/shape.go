package ingest

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/vp9"
)

// The codecs whose shapes can be read, by their names in Enhanced RTMP.
const avc, hevc, vp09, mpeg2 = "avc1", "hvc1", "vp09", "mp2v"

// shape is a picture's size, and its codec's numbers for the shape of its pixels. It is zero if that is not known.
type shape struct {
	width, height int
	pixels        [3]uint16
}

// shapeOf reads a frame of VP9, or one unit of another codec.
func shapeOf(codec string, unit []byte) (s shape) {
	const mpeg2Sequence = 0xb3
	switch {
	case len(unit) < 5:
	case codec == avc && h264.NALUType(unit[0]&31) == h264.NALUTypeSPS:
		if sps := new(h264.SPS); sps.Unmarshal(unit) == nil {
			s = shape{width: sps.Width(), height: sps.Height()}
			if sps.VUI != nil {
				s.pixels = [3]uint16{uint16(sps.VUI.AspectRatioIdc), sps.VUI.SarWidth, sps.VUI.SarHeight}
			}
		}
	case codec == hevc && h265.NALUType(unit[0]>>1) == h265.NALUType_SPS_NUT:
		if sps := new(h265.SPS); sps.Unmarshal(unit) == nil {
			s = shape{width: sps.Width(), height: sps.Height()}
			if sps.VUI != nil {
				s.pixels = [3]uint16{uint16(sps.VUI.AspectRatioIdc), sps.VUI.SarWidth, sps.VUI.SarHeight}
			}
		}
	case codec == vp09:
		if header := new(vp9.Header); header.Unmarshal(unit) == nil && header.FrameSize != nil {
			s = shape{width: header.Width(), height: header.Height()}
		}
	case codec == mpeg2 && unit[0] == mpeg2Sequence:
		s = shape{int(unit[1])<<4 | int(unit[2]>>4), int(unit[2]&15)<<8 | int(unit[3]), [3]uint16{uint16(unit[4] >> 4)}}
	}
	return s
}

// shapeIn reads the start of a PES packet. It is done at the first unit of the picture itself, which any shape comes before.
func shapeIn(codec string, pes []byte) (found shape, done bool) {
	const fixed = 9
	if len(pes) < fixed {
		return shape{}, false
	}
	units := bytes.Split(pes[min(len(pes), fixed+int(pes[8])):], []byte{0, 0, 1})
	for _, unit := range units[1:] {
		if len(unit) > 0 && (codec == avc && unit[0]&31 <= 5 || codec == hevc && unit[0]>>1 < 32 || codec == mpeg2 && unit[0] == 0) {
			return found, true
		}
		if s := shapeOf(codec, unit); s != (shape{}) {
			found = s
		}
	}
	return shape{}, false
}
