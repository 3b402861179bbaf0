package receive

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// streamMemory is how long a stream that has stopped is remembered. No relay keeps packets nearly so long.
	streamMemory = 20 * time.Second
	// markSpan picks the streams that a resume names: those that played this shortly before the last one did.
	markSpan = 5 * time.Second
	// completeAfter is how long a Playout must have played to know all that its session has had lately.
	completeAfter = 2 * time.Second
	// A relay that still leaves out a temporal layer does so within longestPattern frames.
	longestPattern = 16
	// streamsTogether are made at once, so that they lie on few pages of memory.
	streamsTogether = 32
)

// Playout is where each stream stands. Everything that is handed up passes through it, which is
// what keeps a stream in order across slots and connections.
type Playout struct {
	hooks   Hooks
	heardAt mono.Time // when the last packet of media came
	frame   Frame
	streams []*stream
	unused  []stream // room for more of them
	overlap *overlap // nil while there is one Receiver

	// Inherited says that another client has played this session before.
	Inherited bool
	began     mono.Time // when the first stream came
	begun     uint64    // frames so far
}

// stream is one layer of one source.
type stream struct {
	source protocol.SourceID // zero once it is forgotten
	last   protocol.Origin
	at     mono.Time // when last was handed up; zero before the first packet
	// The frame of last, so far.
	begun     uint64 // its place among all streams' frames
	timestamp uint32
	key       bool
	ended     bool
	decodable bool
	doubted   uint8 // frames that may still need one which was left out
}

// NewPlayout returns a Playout that calls hooks.
func NewPlayout(hooks Hooks) *Playout { return &Playout{hooks: hooks} }

// Mute ends the calls of hooks.
func (p *Playout) Mute() { p.hooks = Hooks{} }

func (p *Playout) newest() (at mono.Time) {
	for _, s := range p.streams {
		at = max(at, s.at)
	}
	return at
}

// Quiet is how long ago the last packet of any stream came, which may be long before a gap let it be handed up.
// It is zero before the first, since another client may have had some.
func (p *Playout) Quiet(now mono.Time) time.Duration { return max(0, now.Sub(cmp.Or(p.heardAt, now))) }

// Marks lists the last packet of each stream that played lately.
func (p *Playout) Marks() []protocol.Mark {
	newest := p.newest()
	var marks []protocol.Mark
	for _, s := range p.streams {
		if s.at != 0 && newest.Sub(s.at) <= markSpan {
			replaced := slices.ContainsFunc(p.streams, func(other *stream) bool { return other.source == s.source && other.begun > s.begun })
			marks = append(marks, protocol.Mark{Source: s.source, Origin: s.last, Intact: s.decodable && s.ended && !replaced, FullRate: s.doubted == 0})
		}
	}
	if len(marks) > 0 {
		marks[0].Complete = !p.Inherited || newest.Sub(p.began) >= completeAfter
	}
	return marks
}

// PlayedAt is when a packet of a source was last handed up, or zero.
func (p *Playout) PlayedAt(source protocol.SourceID) (at mono.Time) {
	for _, s := range p.streams {
		if s.source == source {
			at = max(at, s.at)
		}
	}
	return at
}

func (s *stream) holds(packet *Packet) bool {
	return s != nil && s.source == packet.Source && s.last.Layer() == packet.Origin.Layer()
}

// had reports whether s has handed up packet, or a later one.
func (s *stream) had(packet *Packet) bool {
	return !packet.Origin.After(s.last) && s.at != 0 && packet.At.Sub(s.at) <= streamMemory
}

// continuedBy reports whether packet is the very next one of s.
func (s *stream) continuedBy(packet *Packet) bool { return s.at != 0 && packet.Origin.Follows(s.last) }

func (p *Playout) streamOf(packet *Packet) *stream {
	for _, s := range p.streams {
		if s.holds(packet) {
			return s
		}
	}
	p.streams = slices.DeleteFunc(p.streams, func(s *stream) bool {
		if s.at != 0 && packet.At.Sub(s.at) > streamMemory {
			s.source = 0
		}
		return s.source == 0
	})
	p.began = cmp.Or(p.began, packet.At)
	if len(p.unused) == 0 {
		p.unused = make([]stream, streamsTogether)
	}
	s := &p.unused[0]
	s.source, s.last, p.unused = packet.Source, packet.Origin, p.unused[1:]
	p.streams = append(p.streams, s)
	return s
}

// play hands up a packet of s, and reports false if it was too old for that. adjacent says that
// the relay sent it right after the stream's last, so that a step in Origin is the sender's padding.
func (p *Playout) play(s *stream, packet *Packet, adjacent bool) bool {
	if s.had(packet) {
		return false
	}
	const incarnationShift = 24
	linked := s.continuedBy(packet) || adjacent && packet.Origin>>incarnationShift == s.last>>incarnationShift
	// In H.264 a packet in the middle of a frame may look like a start. A relay may also cut a frame short, and go on with a keyframe.
	within := !s.ended && (s.continuedBy(packet) || linked && packet.Timestamp == s.timestamp)
	packet.First = packet.First && !within
	packet.Key = packet.Key && packet.First
	packet.Decodable = packet.Key || s.decodable && (within || linked && s.ended && packet.First)
	switch {
	case packet.Key:
		s.doubted = 0
	case !s.continuedBy(packet):
		s.doubted = longestPattern
	case packet.First && s.doubted > 0:
		s.doubted--
	}
	if packet.First {
		s.key = packet.Key
		p.begun++
		s.begun = p.begun
	}
	s.last, s.at, s.timestamp, s.ended, s.decodable = packet.Origin, packet.At, packet.Timestamp, packet.Last, packet.Decodable

	if p.hooks.Packet != nil {
		p.hooks.Packet(packet)
	}
	if packet.Last && packet.Decodable && p.hooks.Frame != nil {
		p.frame = Frame{Last: packet, Key: s.key}
		p.hooks.Frame(&p.frame)
	}
	return true
}
