package edge

import (
	"math/rand/v2"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
)

const (
	videoClockRate = 90000
	// leastFrameStep keeps replayed frames a millisecond apart.
	leastFrameStep = videoClockRate / 1000
	// mostLead is how far timestamps may run ahead of the slot's clock before they are pulled back.
	mostLead = 40 * leastFrameStep
)

// rewriter keeps a slot's counters running on, whatever source and layer it carries.
type rewriter struct {
	SlotTrack
	seq, rtxSeq uint16 // of the next packets

	timestamp, timestampShift uint32 // of the present frame, and from its source's
	clockOrigin               uint32
	pictureID                 uint16
	tl0                       uint8
	flat                      bool // the present frame is of a source that may rest
	begun                     bool
	datedAt                   mono.Time // the present frame

	packets, octets uint32 // for sender reports
	// tail is the last packet of media, until all its padding has followed it.
	tail       *media.Packet
	followedAt mono.Time     // when the last packet of padding did
	chased     *media.Packet // a resting source's tail after that, until the client knows of it
}

// newRewriter starts sequence numbers well before their wrap, where SRTP could misjudge a first loss.
func newRewriter(track SlotTrack, random *rand.Rand) rewriter {
	return rewriter{
		SlotTrack: track, clockOrigin: random.Uint32(), pictureID: uint16(random.Uint32()),
		seq: uint16(random.IntN(1 << 15)), rtxSeq: uint16(random.IntN(1 << 15)),
	}
}

// clock is the slot's timestamp for now.
func (r *rewriter) clock(now mono.Time) uint32 {
	return r.clockOrigin + videoTicks(time.Duration(now))
}

func videoTicks(d time.Duration) uint32 {
	return uint32(d.Microseconds() * (videoClockRate / 1000) / 1000)
}

// runOn returns a slot's clock, or the least timestamp that can follow its last packet if that is later.
// lastAt is when it had that packet, or zero.
func runOn(now, lastAt mono.Time, clock, least uint32) uint32 {
	const span = time.Hour // far less than half of any clock's round
	if lastAt != 0 && now.Sub(lastAt) < span && int32(least-clock) > 0 {
		return least
	}
	return clock
}

// nextFrame sets the counters for the frame that starts with first.
//
// Timestamps keep the source's spacing, but never get far ahead of the slot's clock. So a replay is
// squeezed into the moment at which it is sent, and a browser shows its last frame at once.
func (r *rewriter) nextFrame(now mono.Time, first *media.Packet, switched bool) {
	timestamp, clock := first.Timestamp+r.timestampShift, r.clock(now)
	lead, step := int32(timestamp-clock), int32(timestamp-r.timestamp)
	if switched || lead > mostLead || step <= 0 {
		timestamp = runOn(now, r.datedAt, clock, r.timestamp+leastFrameStep)
		r.timestampShift = timestamp - first.Timestamp
	}
	r.timestamp, r.datedAt, r.begun = timestamp, now, true
	r.pictureID++
	if r.describe(first).CountsTL0(first.Payload) {
		r.tl0++
	}
}

// describe returns the descriptor of a packet of the present frame. A browser holds a frame back until each temporal layer
// up to its own has had one since the keyframe, though an encoder may have dropped those. At rest nothing follows to
// end that wait. So the frames of a source that may rest are all sent as of the lowest layer, each needing the one before.
func (r *rewriter) describe(packet *media.Packet) codec.VP8 {
	if r.flat {
		return descriptorOf(packet).Flat()
	}
	return descriptorOf(packet)
}

// descriptorOf returns the zero descriptor, which rewrites nothing, for all but VP8.
func descriptorOf(packet *media.Packet) (descriptor codec.VP8) {
	if packet.Codec == media.VP8 {
		descriptor, _ = codec.ParseVP8(packet.Payload)
	}
	return descriptor
}
