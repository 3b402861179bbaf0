package office

import (
	"slices"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/wire"
	"trunkline/internal/congestion"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// These bound what one box can have its parent keep in vain: meetings that it has no pass for, and in each meeting
// wants of sources that are not listed. What is left out is asked for again once it has a pass, or is listed.
const mostMeetings, mostUnlisted = 1024, 1024

// feeder is a parent's end of a link: a tap whose shard is far away.
type feeder struct {
	*peer
	fanout *fanout
	access func(now mono.Time, meeting string) access

	meetings ordered.Map[string, *fedMeeting]
	sources  ordered.Map[media.SourceKey, *fedSource]
	changed  bool // since the last allocation
	wants    []congestion.Want
	// overflowed says that some meeting's demand has been left out.
	overflowed bool
}

type fedMeeting struct {
	demand
	access                     access
	activeSpeaker, lastSpeaker protocol.SourceID
	switchedAt                 mono.Time
}

type fedSource struct {
	*source
	key     media.SourceKey
	meeting *fedMeeting
	wanted  media.LayerSet
	told    feed.SourceChanged
	// allowed are the layers that the line has room for, and flowing those of them that were wanted at the time.
	allowed, flowing media.LayerSet
	streams          [protocol.LayerCount]fedStream

	// askedAt is when an AskHome came that has no answer yet. With skew added, a time here is no later than the same by the office relay's clock.
	askedAt mono.Time
	skew    time.Duration
}

func (f *feeder) receive(now mono.Time, m *message) {
	switch {
	case m.Feed != nil && !*m.Feed:
		f.end(now)
	case m.Demand != nil:
		f.setDemand(now, m.Demand)
	case m.Need != nil:
		if s := f.sources.Get(m.Need.Source); s != nil && s.Incarnation == m.Need.Incarnation && m.Need.Layer < protocol.LayerCount {
			s.streams[m.Need.Layer].need, f.changed = m.Need, true
		}
	case m.AskHome != nil:
		if s := f.sources.Get(m.AskHome.Source); s != nil {
			s.askedAt, s.skew = now, m.AskHome.Since.Sub(now)
			f.fanout.ask(now, f, feed.AskHome{Source: s.key, Since: now})
		}
	}
}

func (f *feeder) setDemand(now mono.Time, d *demand) {
	m := f.meetings.Get(d.Meeting)
	if m == nil && f.meetings.Len() >= mostMeetings && f.access(now, d.Meeting) == noAccess {
		f.overflowed = true
		return
	}
	if m == nil {
		m = new(fedMeeting)
		f.meetings.Set(d.Meeting, m)
	}
	before := m.Wants
	m.demand, m.ActiveSpeaker = *d, d.ActiveSpeaker&media.AllLayers
	m.bound(f.fanout)
	f.review(now, m)
	f.restate(now, m, before)
	if d.Ended {
		f.meetings.Delete(d.Meeting)
	}
}

// review starts a meeting afresh if the office relay may now have more of it, or less.
func (f *feeder) review(now mono.Time, m *fedMeeting) {
	allowed := f.access(now, m.Meeting)
	if m.Ended {
		allowed = noAccess
	}
	if allowed == m.access {
		return
	}
	if m.access == fullAccess && !m.Ended {
		f.send(message{Reset: m.Meeting})
	}
	f.fanout.ask(now, f, feed.Watch{Meeting: m.Meeting})
	for key, s := range f.sources.All() {
		if s.meeting == m {
			f.sources.Delete(key)
		}
	}
	m.access, m.activeSpeaker = allowed, 0
	f.restate(now, m, nil)
}

// restate passes a meeting's demand on, as far as the office relay may have it.
func (f *feeder) restate(now mono.Time, m *fedMeeting, before []want) {
	f.changed = true
	if m.access != fullAccess {
		f.fanout.ask(now, f, feed.Watch{Meeting: m.Meeting, Relayed: m.access == countOnly})
		return
	}
	f.fanout.ask(now, f, feed.Watch{Meeting: m.Meeting, Relayed: true, SpeakerLayers: m.ActiveSpeaker})
	for _, w := range slices.Concat(before, m.Wants) {
		layers := m.wantOf(w.Source).Layers & media.AllLayers
		f.fanout.ask(now, f, feed.Want{Meeting: m.Meeting, Source: w.Source, Layers: layers})
		if s := f.sources.Get(media.KeyOf(m.Meeting, w.Source)); s != nil {
			s.wanted = layers
		}
	}
}

// bound leaves out the wants beyond mostUnlisted. The listed ones then go first, since the next to read them may list none yet.
func (d *demand) bound(by *fanout) {
	if len(d.Wants) <= mostUnlisted {
		return
	}
	var listed, unlisted []want
	for _, w := range d.Wants {
		if by.sources[media.KeyOf(d.Meeting, w.Source)] != nil {
			listed = append(listed, w)
		} else if len(unlisted) < mostUnlisted {
			unlisted = append(unlisted, w)
		}
	}
	d.Wants = slices.Concat(listed, unlisted)
}

func (d *demand) wantOf(id protocol.SourceID) want {
	if i := slices.IndexFunc(d.Wants, func(w want) bool { return w.Source == id }); i >= 0 {
		return d.Wants[i]
	}
	return want{}
}

func (f *feeder) handle(now mono.Time, event feed.Event) {
	if frames, ok := event.(*feed.Frames); ok {
		if s := f.sources.Get(frames.Source); s != nil && s.Incarnation == frames.Incarnation {
			f.forward(now, s, frames)
		}
		return
	}
	m := f.meetings.Get(f.fanout.meetingOf(event))
	if _, count := event.(feed.CountChanged); m.access != fullAccess && !count {
		return
	}
	switch e := event.(type) {
	case feed.CountChanged:
		f.send(message{Count: &e, lazy: true})
	case feed.Farthest:
		e.RoundTrip += f.link.RTT()
		f.send(message{Farthest: &e, lazy: true})
	case feed.ActiveSpeakerChanged:
		if e.Source != m.activeSpeaker {
			m.activeSpeaker, m.lastSpeaker, m.switchedAt, f.changed = e.Source, m.activeSpeaker, now, true
		}
		f.send(message{ActiveSpeaker: &e})
	case feed.SourceChanged:
		f.list(m, e)
	case feed.SourceGone:
		f.sources.Delete(media.KeyOf(e.Meeting, e.ID))
		f.send(message{Gone: &e})
	case feed.Vouched:
		f.confirmLiveness(e)
	}
}

func (f *feeder) list(m *fedMeeting, e feed.SourceChanged) {
	key := media.KeyOf(e.Meeting, e.ID)
	s := f.sources.Get(key)
	if s == nil {
		s = &fedSource{key: key, meeting: m, allowed: media.AllLayers}
		f.sources.Set(key, s)
	}
	if listed := f.fanout.sources[key]; s.source != listed {
		w := m.wantOf(e.ID)
		s.source, s.wanted, s.streams, f.changed = listed, w.Layers&media.AllLayers, [protocol.LayerCount]fedStream{}, true
		for layer, had := range w.Had {
			if w.Incarnation == e.Incarnation && had != 0 {
				s.streams[layer] = fedStream{sent: had, waitingSince: 1}
			}
		}
	}
	f.announce(s)
}

// announce tells the office relay how a source stands, if that has changed.
func (f *feeder) announce(s *fedSource) {
	fresh := s.SourceChanged
	fresh.Withheld |= withBase(s.named()) &^ s.allowed & feed.LiveLayers(s.Rates)
	if fresh == s.told {
		return
	}
	s.told = fresh
	if fresh.Voice.Language != "" {
		f.send(message{Interpreter: new(fresh)})
	} else {
		f.send(message{Source: new(fresh)})
	}
}

func (f *feeder) confirmLiveness(e feed.Vouched) {
	s := f.sources.Get(e.Source)
	if s == nil || s.askedAt == 0 {
		return
	}
	if e.Asked >= s.askedAt {
		s.askedAt = 0
	}
	e.Asked = e.Asked.Add(s.skew)
	for layer := range e.Datings {
		for i, watermark := range e.Datings[layer] {
			if watermark.After != 0 {
				e.Datings[layer][i].After = watermark.After.Add(s.skew)
			}
		}
	}
	f.send(message{Vouched: &e})
}

func (s *fedSource) isActiveSpeaker() bool {
	return s.meeting.activeSpeaker == s.ID && s.Kind != media.Microphone
}

// named is the layers that somebody in the office watches.
func (s *fedSource) named() media.LayerSet {
	if s.isActiveSpeaker() {
		return s.wanted | s.meeting.ActiveSpeaker
	}
	return s.wanted
}

// carried is the layers that are to cross now.
func (s *fedSource) carried(now mono.Time) media.LayerSet {
	layers, m := s.named(), s.meeting
	if m.lastSpeaker == s.ID && now.Sub(m.switchedAt) < cascade.SpeakerLinger {
		layers |= m.ActiveSpeaker
	}
	return withBase(layers) & s.allowed
}

func withBase(layers media.LayerSet) media.LayerSet {
	return layers | min(layers, media.Only(protocol.Low))
}

// tend does the periodic work.
func (f *feeder) tend(now mono.Time) {
	for _, m := range f.meetings.All() {
		f.review(now, m)
		f.changed = true
	}
}

func (f *feeder) advance(now mono.Time) {
	if !f.changed && (f.sources.Len() == 0 || !f.link.BudgetChanged()) {
		return
	}
	f.changed = false
	if f.trunk {
		f.allocate()
	}
	for _, s := range f.sources.All() {
		f.announce(s)
		for layer := range protocol.Layer(protocol.LayerCount) {
			f.tendStream(now, s, layer)
		}
	}
}

// allocate decides which streams cross the line.
func (f *feeder) allocate() {
	f.wants = f.wants[:0]
	for _, s := range f.sources.All() {
		w := congestion.Want{
			Meeting: uint32(s.key.Meeting), Rank: 1, Audio: s.Kind == media.Microphone, Rates: s.Rates,
			Wanted: withBase(s.named()) &^ s.Withheld, Flowing: s.flowing,
		}
		if s.isActiveSpeaker() {
			w.Rank = 0
		}
		f.wants = append(f.wants, w)
	}
	roomy, next, shedBase := f.link.Allocate(f.wants, 0), 0, false
	for _, s := range f.sources.All() {
		w := &f.wants[next]
		next++
		shedBase = shedBase || w.Granted == 0 && s.flowing != 0 && w.Wanted != 0
		s.allowed, s.flowing = w.Granted, w.Granted&w.Wanted
		if roomy {
			s.allowed = media.AllLayers
		}
	}
	if shedBase {
		f.link.ForgetShed()
	}
}

func (f *feeder) carries(header *wire.MediaHeader) bool {
	s := f.sources.Get(header.Source)
	return s != nil && s.allowed.Has(header.Layer)
}

// media drops what an office relay sends.
func (f *feeder) media(mono.Time, *wire.MediaHeader, []byte) {}

func (f *feeder) end(now mono.Time) {
	for name := range f.meetings.All() {
		f.setDemand(now, &demand{Meeting: name, Ended: true})
	}
	f.link.ForgetShed()
}
