package receive

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
)

// A Receiver asks for packets and keyframes when a Chromium that only receives would. So the lab sees
// what a browser gets, and a relay cannot come to rely on a cleverer client.
const (
	// A packet is asked for again at the first retryTick after a round trip. Chromium's timers fire on a grid about so wide.
	retryTick = 16 * time.Millisecond
	mostAsks  = 100
	// With more than mostMissing packets it asks for a keyframe instead.
	mostMissing = 1000
	// maxNACKed keeps a NACK within one datagram.
	maxNACKed = 256

	// It asks for a keyframe each time that no frame has been decodable for framePatience, or for
	// keyPatience before the first. It does not while a keyframe is coming in, nor once media has
	// stopped for inactiveAfter.
	framePatience = 3 * time.Second
	keyPatience   = 200 * time.Millisecond
	inactiveAfter = 5 * time.Second
)

// recovery is what a slot knows of its losses. Nothing before its first packet counts as lost.
type recovery struct {
	newest   uint16
	seen     bool // any packet
	hadFrame bool // a whole one, decodable or not
	playing  bool // a frame has been decodable
	keyStamp uint32
	missing  []missingPacket // oldest first

	mediaAt, keyAt mono.Time // when the last first transmission came, and the last of a keyframe
	patienceEnds   mono.Time // zero while the slot is inactive
}

type missingPacket struct {
	seq     uint16
	asks    uint8
	askedAt mono.Time
}

// noteArrival asks at once for the packets that one has skipped.
func (r *Receiver) noteArrival(s *slot, packet *Packet, now mono.Time) {
	if !packet.Repair && !packet.Padding {
		r.noteMedia(s, packet)
	}
	switch ahead := int(int16(packet.Seq - s.newest)); {
	case !s.seen || ahead == 1:
		s.seen, s.newest = true, packet.Seq
	case ahead <= 0:
		s.missing = slices.DeleteFunc(s.missing, func(m missingPacket) bool { return m.seq == packet.Seq })
	case len(s.missing)+ahead-1 > mostMissing:
		s.missing, s.newest = nil, packet.Seq
		r.sendPLI(s, now)
	default:
		for s.newest++; s.newest != packet.Seq; s.newest++ {
			s.missing = append(s.missing, missingPacket{seq: s.newest})
		}
		r.askForPackets(s, now, func(m *missingPacket) bool { return m.asks == 0 })
	}
}

func (r *Receiver) noteMedia(s *slot, packet *Packet) {
	s.mediaAt = packet.At
	if packet.Key || s.keyAt != 0 && packet.Timestamp == s.keyStamp {
		s.keyStamp, s.keyAt = packet.Timestamp, packet.At
	}
	if s.patienceEnds == 0 {
		s.patienceEnds = packet.At.Add(s.patience())
		r.recoveryDue = min(r.recoveryDue, s.patienceEnds)
	}
}

// noteFrame takes the last packet of a decodable frame, which makes all before it needless.
func (s *recovery) noteFrame(last *Packet) {
	s.hadFrame, s.playing = true, true
	if s.patienceEnds != 0 {
		s.patienceEnds = last.At.Add(framePatience)
	}
	if len(s.missing) > 0 {
		s.missing = slices.DeleteFunc(s.missing, func(m missingPacket) bool { return int16(m.seq-last.Seq) < 0 })
	}
}

func (s *recovery) patience() time.Duration {
	if s.playing {
		return framePatience
	}
	return keyPatience
}

// askAgain sends the requests that are due, and notes when the next are.
func (r *Receiver) askAgain(s *slot, now mono.Time) {
	r.askForPackets(s, now, func(m *missingPacket) bool { return now >= m.retryAt(r.roundTrip.get()) })
	switch {
	case s.patienceEnds == 0:
		return
	case now < s.patienceEnds:
	case now.Sub(s.mediaAt) >= inactiveAfter:
		s.patienceEnds = 0
		return
	default:
		s.patienceEnds = now.Add(s.patience())
		if now.Sub(s.keyAt) >= keyPatience {
			r.sendPLI(s, now)
		}
	}
	r.recoveryDue = min(r.recoveryDue, s.patienceEnds)
}

func (m *missingPacket) retryAt(roundTrip time.Duration) mono.Time {
	at := m.askedAt.Add(roundTrip + retryTick - 1)
	return at - at%mono.Time(retryTick)
}

func (r *Receiver) askForPackets(s *slot, now mono.Time, due func(*missingPacket) bool) {
	r.seqs = r.seqs[:0]
	for i := range s.missing {
		m := &s.missing[i]
		if due(m) {
			m.asks, m.askedAt = m.asks+1, now
			r.seqs = append(r.seqs, m.seq)
		}
		r.recoveryDue = min(r.recoveryDue, m.retryAt(r.roundTrip.get()))
	}
	s.missing = slices.DeleteFunc(s.missing, func(m missingPacket) bool { return m.asks == mostAsks })
	for seqs := range slices.Chunk(r.seqs, maxNACKed) {
		for _, seq := range seqs {
			if hook := r.playout.hooks.NACK; hook != nil {
				hook(s.index, seq)
			}
		}
		r.config.Send(feedback.AppendNACK(r.appendReport(r.room.rtcp[:0], s, now), r.config.SSRC, s.ssrc, seqs))
	}
}
