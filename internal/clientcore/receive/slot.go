package receive

import (
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
)

const (
	// maxWindow bounds a slot's memory. It is some seconds of the highest layer.
	maxWindow = 1024
	// lookBack to mostLookBack earlier packets are asked for at a time when a slot's first ones were
	// lost. After minPatience a keyframe is the quicker way.
	lookBack, mostLookBack = 4, 32
	// A gap is given up after patienceTrips round trips, within these bounds: a keyframe may take a
	// second to get, and relays keep packets for little longer.
	minPatience   = 500 * time.Millisecond
	maxPatience   = 1200 * time.Millisecond
	patienceTrips = 5
	// retryMargin covers the relay's own delay in answering a NACK.
	retryMargin = 15 * time.Millisecond
	// maxNACKed keeps a NACK within one datagram.
	maxNACKed = 256
)

// slot puts one RTP stream of the relay back in order.
type slot struct {
	next    uint16 // the sequence number of window[0], or else of the next packet
	started bool   // it is known where the slot's packets begin
	// adjacent says that nothing has been given up since the last packet of stream.
	adjacent bool
	broken   bool // the last packet could not be decoded, and no keyframe has been asked for since
	ssrc     uint32
	index    int     // as hooks see it
	stream   *stream // of the last packet that was handed up
	window   []place // empty unless its first packet is missing

	reception feedback.Reception
	reportDue mono.Time
	pliAt     mono.Time
	soughtAt  mono.Time // since when its first packet has been looked for
}

// place is a packet that waits for an earlier one, or is missing.
type place struct {
	held          *heldPacket
	missed, asked mono.Time // when it was first and last asked for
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

func (r *Receiver) accept(s *slot, packet *Packet, now mono.Time) {
	if !s.started && len(s.window) == 0 {
		if packet.Padding {
			return
		}
		s.next, s.started, s.soughtAt = packet.Seq, r.opens(s, packet), now
	}
	offset := int(int16(packet.Seq - s.next))
	switch {
	case offset == 0 && s.started && len(s.window) == 0:
		s.next++
		r.handUp(s, packet)
		r.askIfBroken(s, now)
		return
	case offset < 0 && (s.started || len(s.window)-offset > maxWindow):
		return
	case offset < 0:
		s.growBack(-offset)
		offset = 0
	case offset >= maxWindow:
		r.release(s, len(s.window), packet.At)
		s.next, s.adjacent, offset = packet.Seq, false, 0
	}
	for len(s.window) <= offset {
		s.window = append(s.window, place{})
	}
	spot := &s.window[offset]
	if spot.held != nil {
		return
	}
	if spot.held = hold(packet); spot.missed != 0 && packet.Repair {
		r.roundTrip += (max(0, packet.At.Sub(spot.missed)) - r.roundTrip) / 4
	}
	switch {
	case r.opens(s, packet):
		r.release(s, offset, packet.At)
	case offset == 0 && !s.started && len(s.window) < maxWindow && now.Sub(s.soughtAt) < minPatience:
		s.growBack(min(max(lookBack, len(s.window)), mostLookBack))
	}
	r.drain(s, packet.At)
	r.repair(s, now)
}

func (s *slot) growBack(places int) {
	s.window = slices.Insert(s.window, 0, make([]place, places)...)
	s.next -= uint16(places)
}

// opens reports whether a packet needs none of those that its slot is missing before it.
func (r *Receiver) opens(s *slot, packet *Packet) bool {
	switch {
	case packet.Padding:
		return false
	case packet.Key && (packet.Codec != media.H264 || !s.started): // in H.264 the gap may hold its parameter sets
		return true
	case s.started:
		return s.stream.holds(packet) && s.stream.continuedBy(packet)
	}
	return r.playout.streamOf(packet).continuedBy(packet)
}

// drain hands up what no longer has to wait.
func (r *Receiver) drain(s *slot, at mono.Time) {
	for s.started && len(s.window) > 0 {
		first := slices.IndexFunc(s.window, func(p place) bool { return p.held != nil && !p.held.Padding })
		switch ready := slices.IndexFunc(s.window, func(p place) bool { return p.held == nil }); {
		case ready < 0:
			r.release(s, len(s.window), at)
		case ready > 0:
			r.release(s, ready, at)
		case first > 0 && r.opens(s, &s.window[first].held.Packet): // only padding is missing
			r.release(s, first, at)
		default:
			return
		}
	}
}

// release hands up the packets among the window's first places, and gives up on the others.
func (r *Receiver) release(s *slot, places int, at mono.Time) {
	s.started = true
	for _, spot := range s.window[:places] {
		if spot.held == nil {
			s.adjacent = false
			continue
		}
		spot.held.At = max(at, spot.held.At)
		r.handUp(s, &spot.held.Packet)
		heldPackets.Put(spot.held)
	}
	s.next += uint16(places)
	const keptPlaces = 16 // a keyframe's worth of places is not worth keeping
	if s.window = slices.Delete(s.window, 0, places); len(s.window) == 0 && cap(s.window) > keptPlaces {
		s.window = nil
	}
}

func (r *Receiver) handUp(s *slot, packet *Packet) {
	if o := r.playout.overlap; packet.Padding || o != nil && !o.admits(r, packet.Source) {
		return
	}
	if !s.stream.holds(packet) {
		s.stream, s.adjacent = r.playout.streamOf(packet), false
	}
	s.adjacent = r.playout.play(s.stream, packet, s.adjacent)
	s.broken = s.adjacent && !packet.Decodable
}

// repair gives up on gaps that are too old, asks for the others, and notes when to do so again.
func (r *Receiver) repair(s *slot, now mono.Time) {
	patience := min(max(patienceTrips*r.roundTrip, minPatience), maxPatience)
	retry := r.roundTrip + r.roundTrip/4 + retryMargin
	for len(s.window) > 0 && s.window[0].missed != 0 && now.Sub(s.window[0].missed) >= patience {
		r.release(s, 1, now)
		r.drain(s, now)
	}
	r.seqs = r.seqs[:0]
	for i := range s.window {
		spot := &s.window[i]
		if spot.held != nil {
			continue
		}
		if spot.missed == 0 {
			spot.missed = now
		}
		if now.Sub(spot.asked) >= retry {
			spot.asked = now
			r.seqs = append(r.seqs, s.next+uint16(i))
		}
		r.repairDue = min(r.repairDue, spot.asked.Add(retry))
	}
	for seqs := range slices.Chunk(r.seqs, maxNACKed) {
		for _, seq := range seqs {
			if hook := r.playout.hooks.NACK; hook != nil {
				hook(s.index, seq)
			}
		}
		r.send(feedback.AppendNACK(r.rtcp[:0], r.config.SSRC, s.ssrc, seqs))
	}
	r.askIfBroken(s, now)
}

// Flush hands up all that waits behind a gap. It is the last call on a Receiver.
func (r *Receiver) Flush(now mono.Time) {
	for i := range r.slots {
		r.release(&r.slots[i], len(r.slots[i].window), now)
	}
}
