package codec

import "trunkline/internal/base/media"

// Info is what one payload says of its frame.
type Info struct {
	// MayStart says that a frame can begin here. In H.264 several packets of one frame can say so,
	// and the earliest is the start.
	MayStart bool
	// Key says that a frame which begins here needs no earlier one.
	Key bool
	// Whole says that the payload is a frame by itself, whatever the RTP marker says.
	Whole bool
	// Filler says that a decoder does not need the payload.
	Filler bool
}

// Inspect reads a payload. It reports false for one that is malformed.
func Inspect(format media.Codec, payload []byte) (Info, bool) {
	switch format {
	case media.VP8:
		return inspectVP8(payload)
	case media.H264:
		return inspectH264(payload)
	case media.Opus:
		return Info{MayStart: true, Key: true, Whole: true}, len(payload) > 0
	default:
		return Info{}, false
	}
}

// Name is the codec's name in SDP.
func Name(format media.Codec) string {
	switch format {
	case media.VP8:
		return "VP8"
	case media.H264:
		return "H264"
	case media.Opus:
		return "opus"
	default:
		return "unknown"
	}
}

// ClockRate is how many RTP timestamp units the codec counts in a second.
func ClockRate(format media.Codec) int {
	if format == media.Opus {
		return 48000
	}
	return 90000
}
