// Package cursor remembers how far a client has got in each stream, in whatever slot and on whatever relay.
//
// No packet may reach a client twice. So a stream goes on only beyond its position, or, where a client that has
// moved has none, from a packet that the source's home has dated after the last that the client can have had.
package cursor

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// Span is how long a position is remembered: far shorter than an Origin takes to wrap.
	Span = 10 * time.Second
	// marksCover is how far back a complete list of marks names every stream that a client has had.
	marksCover = feed.FrameSpan
)

// Position is the last packet that a client has had of a stream.
type Position struct {
	Origin   protocol.Origin
	Intact   bool // the client can decode the next frame, if it has had all temporal layers
	FullRate bool // it has
	// Elsewhere says that its last relay plays on from here, and stops at the next keyframe.
	Elsewhere bool
	At        mono.Time
}

// Known reports whether there is a position, and it is new enough to go by.
func (p *Position) Known(now mono.Time) bool { return p.At != 0 && now.Sub(p.At) < Span }

// OriginOf names a packet to clients.
func OriginOf(packet *media.Packet) protocol.Origin {
	return protocol.NewOrigin(packet.Layer, packet.Incarnation, uint32(packet.Seq))
}

// Cursor is how far a client has got in each layer of a source.
type Cursor [protocol.LayerCount]Position

// Set is one client's cursors. The zero value is that of a new client.
type Set struct {
	cursors map[protocol.SourceID]*Cursor
	movedAt mono.Time     // when its last relay stopped sending to it
	quiet   time.Duration // for how long it had had no packet by then
	marked  bool
	// complete says that it has had nothing lately of a stream with no mark.
	complete bool
}

// Of returns a source's cursor, which stays in place until it is forgotten.
func (s *Set) Of(id protocol.SourceID) *Cursor {
	if s.cursors == nil {
		s.cursors = map[protocol.SourceID]*Cursor{}
	}
	c := s.cursors[id]
	if c == nil {
		c = new(Cursor)
		s.cursors[id] = c
	}
	return c
}

// Forget drops the cursors of sources that the client has long stopped getting, unless they are in use.
func (s *Set) Forget(now mono.Time, inUse func(protocol.SourceID) bool) {
	for id, c := range s.cursors {
		if !c[protocol.Low].Known(now) && !c[protocol.Medium].Known(now) && !c[protocol.High].Known(now) && !inUse(id) {
			delete(s.cursors, id)
		}
	}
}

// Move replaces all positions with the marks of a client whose last relay has just stopped sending to it.
func (s *Set) Move(now mono.Time, marks []protocol.Mark) {
	for _, c := range s.cursors {
		*c = Cursor{}
	}
	s.movedAt, s.quiet, s.marked, s.complete = now, 0, len(marks) > 0, len(marks) > 0 && marks[0].Complete
	for _, mark := range marks {
		if layer := mark.Origin.Layer(); layer < protocol.LayerCount {
			s.Of(mark.Source)[layer] = Position{Origin: mark.Origin, Intact: mark.Intact, FullRate: mark.FullRate, Elsewhere: mark.Playing, At: now}
		}
	}
}

// NoteQuiet follows Move, with the client's word that it had had no packet for so long.
func (s *Set) NoteQuiet(quiet time.Duration) { s.quiet = min(quiet, Span) }

// Moved reports whether the client has come from another relay.
func (s *Set) Moved() bool { return s.movedAt != 0 }

// UnmarkedAt is when the client moved without saying all that it has had, or zero.
func (s *Set) UnmarkedAt() mono.Time {
	if s.complete {
		return 0
	}
	return s.movedAt
}

// Covers reports whether Marks would name all that the client has had. That is not known soon after a move without a complete list.
func (s *Set) Covers(now mono.Time) bool {
	return s.UnmarkedAt() == 0 || now.Sub(s.movedAt) >= marksCover
}

// Marks returns a complete list for the client's next relay. playing gives the layer of a source that plays on here.
func (s *Set) Marks(now mono.Time, playing func(protocol.SourceID) protocol.Layer) (marks []protocol.Mark) {
	for _, id := range slices.Sorted(maps.Keys(s.cursors)) {
		for layer := range protocol.Layer(protocol.LayerCount) {
			if p := &s.cursors[id][layer]; p.Known(now) {
				marks = append(marks, protocol.Mark{Source: id, Origin: p.Origin, Playing: playing(id) == layer})
			}
		}
	}
	if len(marks) > 0 {
		marks[0].Complete = true
	}
	return marks
}

// Marked returns a stream's position if the client has lately come with marks, and it has one. Otherwise it is nil.
func (s *Set) Marked(now mono.Time, id protocol.SourceID, layer protocol.Layer) *Position {
	if s.marked && now.Sub(s.movedAt) < Span {
		if c := s.cursors[id]; c != nil && c[layer].Known(now) {
			return &c[layer]
		}
	}
	return nil
}

// MayHaveHad reports whether another relay may have sent the client a packet of a stream for which it has no position.
func (s *Set) MayHaveHad(now mono.Time, datings []feed.Watermark, seq media.Seq) bool {
	until := s.movedAt.Add(-s.quiet)
	if s.complete && now.Sub(s.movedAt) < Span {
		until = min(until, s.movedAt.Add(-marksCover))
	}
	return s.movedAt != 0 && !slices.ContainsFunc(datings, func(d feed.Watermark) bool { return d.After != 0 && d.After >= until && seq >= d.From })
}
