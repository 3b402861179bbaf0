package codec

import (
	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// The byte of a VP8 descriptor that holds the temporal layer (RFC 7741, section 4.2).
const (
	vp8LevelShift = 6
	vp8LayerSync  = 0x20
	vp8KeyIndex   = 0x1f
)

// h264Referenced is nal_ref_idc, which is zero in the slices of a picture that no other is predicted from.
const h264Referenced = 0x60

// Temporal is a frame's place among the temporal layers of its stream. No frame needs one of a higher
// Level, so the highest can be left out. The zero value is a frame that all later ones may need.
type Temporal struct {
	Level uint8
	// Sync says that the frame needs only Level zero, and that later frames need no earlier one of its Level.
	Sync bool
}

// temporalOfPacket reads it from a packet. In VP8 each packet of a frame says it, and in H.264 the last.
func temporalOfPacket(format media.Codec, payload []byte) Temporal {
	switch format {
	case media.VP8:
		if d, ok := ParseVP8(payload); ok && payload[0]&vp8Extended != 0 && payload[1]&vp8HasTID != 0 {
			stated := payload[d.Len-1]
			return Temporal{Level: stated >> vp8LevelShift, Sync: stated&vp8LayerSync != 0}
		}
	case media.H264:
		if _, ok := inspectH264(payload); ok && unreferenced(payload) {
			return Temporal{Level: 1, Sync: true}
		}
	case media.Opus:
	}
	return Temporal{}
}

// TemporalOf is that of a whole frame. One that brings parameter sets of H.264 is always needed.
// So is a copy, since no later frame may come in its place.
func TemporalOf(frame *media.Frame) Temporal {
	last := frame.Packets[len(frame.Packets)-1]
	payload, notes := Detach(last)
	temporal := temporalOfPacket(last.Codec, payload)
	if frame.Key() || notes.Copy != protocol.NoCopy || temporal.Level > 0 && last.Codec == media.H264 && hasParameterSets(frame) {
		return Temporal{}
	}
	return temporal
}

// unreferenced reports whether a payload holds a slice of a picture that no other needs.
func unreferenced(payload []byte) bool {
	if payload[0]&nalTypeMask == nalFUA {
		return isSlice(payload[1]) && payload[0]&h264Referenced == 0
	}
	for unit := range units(payload) {
		if isSlice(unit[0]) {
			return unit[0]&h264Referenced == 0
		}
	}
	return false
}

func hasParameterSets(frame *media.Frame) bool {
	for _, packet := range frame.Packets {
		payload, _ := Detach(packet)
		if _, ok := inspectH264(payload); !ok {
			return true
		}
		for unit := range units(payload) {
			kind := unit[0] & nalTypeMask
			if kind == nalFUA && len(unit) > 1 {
				kind = unit[1] & nalTypeMask
			}
			if kind == nalSPS || kind == nalPPS {
				return true
			}
		}
	}
	return false
}
