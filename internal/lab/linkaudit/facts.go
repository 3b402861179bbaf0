package linkaudit

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Facts are what the clients did, in any order. Relays are places in Scenario.Relays.
type Facts struct {
	Frames   []SentFrame
	Asks     []Ask
	Switches []Switch
}

// Add appends more facts.
func (f *Facts) Add(more Facts) {
	f.Frames, f.Asks, f.Switches = append(f.Frames, more.Frames...), append(f.Asks, more.Asks...), append(f.Switches, more.Switches...)
}

// SentFrame is a frame that a sender sent.
type SentFrame struct {
	At        mono.Time // its capture
	Source    media.SourceKey
	Relay     int
	Layer     protocol.Layer
	Timestamp uint32 // RTP
	FirstSeq  uint16 // RTP
	Packets   int
	Key       bool // of video
	Sound     Sound
}

// Ask changes how many attendees of a relay ask for a layer, or play it in place of a shed one.
type Ask struct {
	At     mono.Time
	Source media.SourceKey
	Relay  int
	Layer  protocol.Layer
	Change int
}

// Switch is a sender taking the floor.
type Switch struct {
	At      mono.Time
	Meeting string
	Source  media.SourceKey
	Relay   int
}

// source is what is known of one sender's camera.
type source struct {
	key      media.SourceKey
	streams  [protocol.LayerCount]stream
	asked    map[int]*[protocol.LayerCount]asking // by relay
	switches []*SwitchTrace                       // the recent ones that gave it the floor
	lastUsed mono.Time

	home    int       // the relay that its sender sends to
	sending stretch   // of its base layer, to that relay
	chains  []holding // by relay
	regions []inflow
	sentBy  []bool // by relay: it has sent some packet on
}

// stream holds the recent frames of one layer.
type stream struct {
	frames map[uint32]*frame // by RTP timestamp
	sent   int64             // packets so far
}

// frame is a SentFrame, and where its packets went.
type frame struct {
	SentFrame
	source *source
	first  int64 // how many packets of the stream came before it
	paths  []path
}

// find returns the frame that a header belongs to and the packet's place in it, or nil.
func (s *source) find(header *media.Header) (*frame, int) {
	f := s.streams[header.Layer].frames[header.Timestamp]
	if f == nil {
		return nil, 0
	}
	place := int(uint16(header.Seq) - f.FirstSeq)
	if place >= f.Packets || header.First != (place == 0) || header.Last != (place == f.Packets-1) || place == 0 && f.Sound == 0 && header.Key != f.Key {
		return nil, 0
	}
	return f, place
}

// asking is when one relay had attendees who asked for one layer.
type asking struct {
	count int
	spans []span
}

// span ends at mono.Never while it lasts.
type span struct{ from, until mono.Time }

// change applies an Ask, and forgets the spans that ended before oldest.
func (a *asking) change(at mono.Time, by int, oldest mono.Time) {
	was, last := a.count > 0, len(a.spans)-1
	a.count += by
	switch is := a.count > 0; {
	case is && !was && last >= 0 && a.spans[last].until == at:
		a.spans[last].until = mono.Never
	case is && !was:
		a.spans = append(a.spans, span{at, mono.Never})
	case was && !is:
		a.spans[last].until = at
	}
	a.spans = slices.DeleteFunc(a.spans, func(s span) bool { return s.until < oldest })
}

// needs reports whether a relay's attendees needed a layer at some instant from one to another.
// They need the base layer of any source that they want.
func (s *source) needs(relay int, layer protocol.Layer, from, to mono.Time) bool {
	layers := s.asked[relay]
	if layers == nil {
		return false
	}
	for asked := range protocol.Layer(protocol.LayerCount) {
		if (asked == layer || layer == protocol.Low) &&
			slices.ContainsFunc(layers[asked].spans, func(s span) bool { return s.from <= to && s.until > from }) {
			return true
		}
	}
	return false
}

// wantedSince reports whether a relay's attendees have wanted the source with no break from one
// instant to another, at whatever layers.
func (s *source) wantedSince(relay int, from, to mono.Time) bool {
	layers := s.asked[relay]
	for covered := mono.Time(0); layers != nil && covered != from; {
		covered = from
		for layer := range layers {
			for _, span := range layers[layer].spans {
				if span.from <= from && span.until > from {
					from = span.until
				}
			}
		}
		if from >= to {
			return true
		}
	}
	return false
}
