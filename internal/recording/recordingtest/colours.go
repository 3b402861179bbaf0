package recordingtest

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/protocol"
)

// Green is in RGB. It is a mixed colour, since a pure one would clip and so hide a wrong colour space.
var Green = []byte{30, 200, 30}

// IsGreen allows for coding and rounding. The nearest wrong colour space is 13 away.
func IsGreen(rgb []byte) bool {
	return slices.EqualFunc(rgb, Green, func(got, want byte) bool { return max(got, want)-min(got, want) <= 6 })
}

// Shade is Green as some sender codes it.
type Shade struct {
	Codec  media.Codec
	Stated protocol.ColourSpace
	planes string
}

// Shades begin with that of a canvas in Chromium. The last has its colour space in the stream.
var Shades = []Shade{
	{media.VP8, protocol.ColourSpace{1, 13, 1, 0x20}, "152:62:51"},
	{media.VP8, protocol.ColourSpace{}, "127:79:65"},
	{media.VP8, protocol.ColourSpace{1, 13, 1, 0x10}, "146:70:60"},
	{media.VP8, protocol.ColourSpace{1, 13, 6, 0x20}, "130:72:57"},
	{media.H264, protocol.ColourSpace{}, "152:62:51,setparams=range=pc:colorspace=bt709"},
}

// ShadeSpan is how long each lasts, in two pictures.
const ShadeSpan = 400 * time.Millisecond

// Options have ffmpeg make those, from a lavfi input.
func (s Shade) Options() string {
	return "nullsrc=320x180:5:d=0.4,format=yuv420p,geq=" + s.planes + map[media.Codec]string{media.VP8: vp8, media.H264: h264 + " -color_range pc -colorspace bt709"}[s.Codec]
}

// NewShades is a Show of one piece, with some Shades in turn.
func NewShades(t testing.TB, shades []Shade) *Show {
	t.Helper()
	var parts []part
	var colours []protocol.ColourSpace
	for i, s := range shades {
		parts, colours = append(parts, part{time.Duration(i) * ShadeSpan, recording.Camera, s.Codec, s.Options()}), append(colours, s.Stated)
	}
	return showOf(t, recording.PieceSpan, parts, colours...)
}
