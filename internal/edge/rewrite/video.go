package rewrite

import (
	"math/rand/v2"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
)

const (
	// LeastFrameStep keeps replayed frames a millisecond apart.
	LeastFrameStep = VideoClockRate / 1000
	// mostLead is how far timestamps may run ahead of the stream's clock before they are pulled back.
	mostLead = 40 * LeastFrameStep
)

// Video keeps a stream's timestamps and VP8 counters running on, whatever source and layer it carries.
type Video struct {
	Timestamp, Shift uint32 // of the present frame, and from its source's
	Origin           uint32 // its clock at mono.Time zero
	PictureID        uint16
	TL0              uint8
	Flat             bool // the present frame is of a source that may rest
	Begun            bool
	datedAt          mono.Time // the present frame
}

// NewVideo starts the counters at random.
func NewVideo(random *rand.Rand) Video {
	return Video{Origin: random.Uint32(), PictureID: uint16(random.Uint32())}
}

// Clock is the stream's timestamp for now.
func (v *Video) Clock(now mono.Time) uint32 {
	return v.Origin + VideoTicks(time.Duration(now))
}

// Start is what NextFrame needs of a frame.
type Start struct {
	timestamp          uint32
	counts, countsFlat bool // towards TL0: as it is, and if it is sent as Flat
}

// StartOf reads a frame's first packet.
func StartOf(first *media.Packet) Start {
	descriptor := DescriptorOf(first)
	return Start{first.Timestamp, descriptor.CountsTL0(first.Payload), descriptor.Flat().CountsTL0(first.Payload)}
}

// NextFrame sets the counters for a frame.
//
// Timestamps keep the source's spacing, but never get far ahead of the stream's clock. So a replay is
// squeezed into the moment at which it is sent, and a browser shows its last frame at once.
func (v *Video) NextFrame(now mono.Time, start Start, switched bool) {
	timestamp, clock := start.timestamp+v.Shift, v.Clock(now)
	lead, step := int32(timestamp-clock), int32(timestamp-v.Timestamp)
	if switched || lead > mostLead || step <= 0 {
		timestamp = runOn(now, v.datedAt, clock, v.Timestamp+LeastFrameStep)
		v.Shift = timestamp - start.timestamp
	}
	v.Timestamp, v.datedAt, v.Begun = timestamp, now, true
	v.PictureID++
	if start.counts || v.Flat && start.countsFlat {
		v.TL0++
	}
}

// Describe returns the descriptor of a packet of the present frame. A browser holds a frame back until each temporal layer
// up to its own has had one since the keyframe, though an encoder may have dropped those. At rest nothing follows to
// end that wait. So the frames of a source that may rest are all sent as of the lowest layer, each needing the one before.
func (v *Video) Describe(packet *media.Packet) codec.VP8 {
	if v.Flat {
		return DescriptorOf(packet).Flat()
	}
	return DescriptorOf(packet)
}

// DescriptorOf returns the zero descriptor, which rewrites nothing, for all but VP8.
func DescriptorOf(packet *media.Packet) (descriptor codec.VP8) {
	if packet.Codec == media.VP8 {
		descriptor, _ = codec.ParseVP8(packet.Payload)
	}
	return descriptor
}
