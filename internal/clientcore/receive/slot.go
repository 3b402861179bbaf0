package receive

import (
	"slices"
	"sync"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/internal/webrtc/feedback"
)

const (
	// maxWindow bounds a slot's memory. It is some seconds of the highest layer.
	maxWindow = 2048
	// maxHold is how long a packet may wait and still be handed up. Its stream may go on in another slot meanwhile,
	// and the Playout must not have forgotten how far.
	maxHold = streamMemory / 2
)

// slot puts one RTP stream of the relay back in order. A gap holds up all behind it, until it is
// repaired or a packet comes that needs nothing before it.
type slot struct {
	next    uint16 // the sequence number of window[0], or else of the next packet
	started bool   // it is known where the slot's packets begin
	// adjacent says that nothing has been given up since the last packet of stream.
	adjacent bool
	padded   bool // the last packet in order was padding
	audio    bool
	ssrc     uint32
	index    int           // as hooks see it
	stream   *stream       // of the last packet that was handed up
	window   []*heldPacket // nil where one is missing; empty unless the first is, or the slot has not started

	recovery
	reception              feedback.Reception
	reportDue, reportUntil mono.Time
}

type heldPacket struct {
	Packet
	buffer []byte
}

// heldPackets is shared, so that clients keep no buffers between their losses.
var heldPackets = sync.Pool{New: func() any { return new(heldPacket) }}

func hold(packet *Packet) *heldPacket {
	held, _ := heldPackets.Get().(*heldPacket)
	held.buffer = append(held.buffer[:0], packet.Payload...)
	held.Packet = *packet
	held.Payload = held.buffer
	return held
}

// awaitsOnly reports whether a packet is the next of a slot that holds and lacks none.
func (s *slot) awaitsOnly(seq uint16) bool {
	return seq == s.next && s.next == s.newest+1 && s.started && s.seen && len(s.window) == 0
}

func (r *Receiver) accept(s *slot, packet *Packet, now mono.Time) {
	if !s.started && len(s.window) == 0 {
		s.next = packet.Seq
	}
	offset := int(int16(packet.Seq - s.next))
	switch {
	case offset == 0 && s.started && len(s.window) == 0:
		s.next++
		r.handUp(s, packet)
		return
	case offset < 0 && (s.started || len(s.window)-offset > maxWindow):
		return
	case offset < 0:
		s.window = slices.Insert(s.window, 0, make([]*heldPacket, -offset)...)
		s.next, offset = packet.Seq, 0
	case offset >= maxWindow:
		r.release(s, len(s.window), packet.At)
		s.next, s.adjacent, offset = packet.Seq, false, 0
		r.sendPLI(s, now)
	}
	for len(s.window) <= offset {
		s.window = append(s.window, nil)
	}
	if s.window[offset] != nil {
		return
	}
	s.window[offset] = hold(packet)
	if r.opens(s, packet) {
		r.release(s, offset, packet.At)
	} else if !s.hadFrame && s.holdsFrameAt(offset) { // the slot's first whole frame is no keyframe
		s.hadFrame = true
		r.sendPLI(s, now)
	}
	r.drain(s, packet.At)
}

// holdsFrameAt reports whether the frame of the window's packet at offset is all there.
func (s *slot) holdsFrameAt(offset int) bool {
	isMedia := func(i int) bool { return i >= 0 && i < len(s.window) && s.window[i] != nil && !s.window[i].Padding }
	first, last := offset, offset
	for isMedia(first) && !s.window[first].First {
		first--
	}
	for isMedia(last) && !s.window[last].Last {
		last++
	}
	return isMedia(first) && isMedia(last)
}

// opens reports whether a packet needs none of those that its slot is missing before it.
func (r *Receiver) opens(s *slot, packet *Packet) bool {
	switch {
	case packet.Padding:
		return false
	case packet.Key:
		return packet.Codec != media.H264 || codec.HasSPS(packet.Payload) // else the gap may hold its parameter sets
	case !s.started:
		stream := r.playout.streamOf(packet)
		return stream.continuedBy(packet) || stream.had(packet)
	}
	// Only padding is missing. H.264 has no picture numbers, by which a browser could tell.
	return packet.Codec != media.H264 && s.stream.holds(packet) && s.stream.continuedBy(packet)
}

// drain hands up what no longer has to wait.
func (r *Receiver) drain(s *slot, at mono.Time) {
	for s.started && len(s.window) > 0 {
		first := slices.IndexFunc(s.window, func(p *heldPacket) bool { return p != nil && !p.Padding })
		switch ready := slices.Index(s.window, nil); {
		case ready < 0:
			r.release(s, len(s.window), at)
		case ready > 0:
			r.release(s, ready, at)
		case first > 0 && r.opens(s, &s.window[first].Packet):
			r.release(s, first, at)
		default:
			return
		}
	}
}

// release hands up the packets among the window's first places, and gives up on the others.
func (r *Receiver) release(s *slot, places int, at mono.Time) {
	s.started = true
	for _, held := range s.window[:places] {
		if held == nil {
			s.adjacent = false
			continue
		}
		if at.Sub(held.At) > maxHold {
			s.adjacent = false
		} else {
			held.At = max(at, held.At)
			r.handUp(s, &held.Packet)
		}
		heldPackets.Put(held)
	}
	s.next += uint16(places)
	const keptPlaces = 32 // a keyframe's worth of places is not worth keeping
	s.window = slices.Delete(s.window, 0, places)
	if len(s.window) == 0 && cap(s.window) > keptPlaces {
		s.window = nil
	}
}

func (r *Receiver) handUp(s *slot, packet *Packet) {
	padded := s.padded
	s.padded = packet.Padding
	if o := r.playout.overlap; packet.Padding || o != nil && !o.admits(r, packet.Source) {
		return
	}
	if !s.stream.holds(packet) {
		s.stream, s.adjacent = r.playout.streamOf(packet), false
	}
	if padded && s.adjacent && !packet.First && s.stream.continuedBy(packet) {
		s.stream.decodable = false // a browser cannot assemble a frame that has padding inside it
	}
	s.adjacent = r.playout.play(s.stream, packet, s.adjacent)
	// A frame that another slot or connection has played would have been decoded here too.
	if packet.Last && (packet.Decodable || !s.adjacent) {
		s.noteFrame(packet)
	}
}

// Flush hands up all that waits behind a gap. It is the last call on a Receiver.
func (r *Receiver) Flush(now mono.Time) {
	for i := range r.slots {
		r.release(&r.slots[i], len(r.slots[i].window), now)
	}
}
