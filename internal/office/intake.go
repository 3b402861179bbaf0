package office

import (
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/wire"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// gatherSpan is how long a new parent has to list the sources that the last one did. It may be new to the meeting itself.
const gatherSpan = 3 * time.Second

// intake is an office relay's end of the feed. It outlasts any parent, so a change of parent is at most a pause to the shards.
type intake struct {
	parent   *peer // nil while there is none
	fanout   *fanout
	meetings ordered.Map[string, *takenMeeting]
	sources  ordered.Map[media.SourceKey, *takenSource]
	needs    []feed.WantKeyframe // follow the demand
	changed  bool
	now      mono.Time
}

type takenMeeting struct {
	name          string
	changed       bool // its demand has
	crowded       bool // its last demand may have lost wants of unlisted sources
	lastSpeaker   protocol.SourceID
	gatherUntil   mono.Time                 // zero unless the parent is new
	activeSpeaker feed.ActiveSpeakerChanged // by that parent's word
	// gone has the sources that were seen to end. A parent that lags could list them again.
	gone map[protocol.SourceID]uint32
}

type takenSource struct {
	feed.SourceChanged
	meeting     *takenMeeting
	cache       *cascade.Cache
	unconfirmed bool      // the present parent has not listed it
	doubted     bool      // it is among the gone, and is not listed until its home has vouched for it
	since       mono.Time // of the AskHome that is open, or zero
	asks        bool      // that has yet to be sent
}

// request takes the union of what the taps ask for.
func (in *intake) request(request feed.Request) {
	in.changed = true
	switch r := request.(type) {
	case feed.Watch:
		if in.meetings.Get(r.Meeting) == nil {
			in.meetings.Set(r.Meeting, &takenMeeting{name: r.Meeting, gone: map[protocol.SourceID]uint32{}})
		}
		in.meetings.Get(r.Meeting).changed = true
		if !r.Open() {
			in.leave(r.Meeting)
		}
	case feed.Want:
		in.meetings.Get(r.Meeting).changed = true
	case feed.WantKeyframe:
		in.needs = append(in.needs, r)
	case feed.AskHome:
		if s := in.sources.Get(r.Source); s != nil {
			s.since, s.asks = max(s.since, r.Since), true
		}
	}
}

func (in *intake) leave(name string) {
	in.meetings.Delete(name)
	for key, s := range in.sources.All() {
		if s.Meeting == name {
			in.sources.Delete(key)
		}
	}
	if in.parent != nil {
		in.parent.send(message{Demand: &demand{Meeting: name, Ended: true}})
	}
}

// adopt asks a new parent for all that is wanted.
func (in *intake) adopt(now mono.Time, parent *peer) {
	in.parent = parent
	for _, m := range in.meetings.All() {
		in.gather(now, m)
	}
}

func (in *intake) gather(now mono.Time, m *takenMeeting) {
	m.gatherUntil, m.activeSpeaker, m.changed, in.changed = now.Add(gatherSpan), feed.ActiveSpeakerChanged{Meeting: m.name}, true, true
	for _, s := range in.sources.All() {
		s.unconfirmed = s.unconfirmed || s.meeting == m
	}
}

func (in *intake) receive(now mono.Time, m *message) {
	switch {
	case m.Source != nil:
		in.list(now, *m.Source)
	case m.Interpreter != nil:
		in.list(now, *m.Interpreter)
	case m.Gone != nil:
		if s := in.sources.Get(media.KeyOf(m.Gone.Meeting, m.Gone.ID)); s != nil && s.Incarnation <= m.Gone.Incarnation {
			s.Incarnation = m.Gone.Incarnation
			in.remove(now, s, m.Gone.Ended)
		}
	case m.ActiveSpeaker != nil:
		in.setSpeaker(now, *m.ActiveSpeaker)
	case m.Count != nil:
		in.fanout.handle(now, *m.Count)
	case m.Farthest != nil:
		in.fanout.handle(now, *m.Farthest)
	case m.Vouched != nil:
		in.confirmLiveness(now, *m.Vouched)
	case in.meetings.Get(m.Reset) != nil:
		in.gather(now, in.meetings.Get(m.Reset))
	}
}

func (in *intake) list(now mono.Time, e feed.SourceChanged) {
	key, m := media.KeyOf(e.Meeting, e.ID), in.meetings.Get(e.Meeting)
	s := in.sources.Get(key)
	if m == nil || s != nil && e.Incarnation < s.Incarnation {
		return
	}
	if s == nil || s.unconfirmed {
		in.noteListed(m)
	}
	if s == nil {
		s = &takenSource{meeting: m}
		in.sources.Set(key, s)
	}
	if s.cache == nil || s.Incarnation != e.Incarnation {
		s.cache = cascade.NewCache(e.Source, func(frames feed.Event) { in.fanout.handle(in.now, frames) })
		ended, gone := m.gone[e.ID]
		s.doubted = gone && e.Incarnation <= ended
		if s.doubted {
			s.since, s.asks = now, true
		}
	}
	s.asks = s.asks || s.unconfirmed && s.since != 0
	s.SourceChanged, s.unconfirmed, in.changed = e, false, in.changed || s.asks
	if !s.doubted {
		in.fanout.handle(now, e)
	}
}

// noteListed has a demand stated again, if it may lack the source that is listed now.
func (in *intake) noteListed(m *takenMeeting) {
	if m.crowded {
		m.changed, in.changed = true, true
	}
}

func (in *intake) remove(now mono.Time, s *takenSource, ended bool) {
	s.meeting.gone[s.ID] = max(s.meeting.gone[s.ID], s.Incarnation)
	in.sources.Delete(media.KeyOf(s.Meeting, s.ID))
	in.fanout.handle(now, feed.SourceGone{Meeting: s.Meeting, ID: s.ID, Incarnation: s.Incarnation, Ended: ended})
}

func (in *intake) confirmLiveness(now mono.Time, e feed.Vouched) {
	s := in.sources.Get(e.Source)
	if s == nil || s.unconfirmed {
		return
	}
	if e.Asked >= s.since {
		if s.doubted {
			in.fanout.handle(now, s.SourceChanged)
			in.noteListed(s.meeting)
		}
		s.since, s.doubted = 0, false
	}
	in.fanout.handle(now, e)
}

// setSpeaker passes over the earlier claims that a parent hears of while it gathers the meeting.
func (in *intake) setSpeaker(now mono.Time, e feed.ActiveSpeakerChanged) {
	m := in.meetings.Get(e.Meeting)
	if m == nil {
		return
	}
	held := in.fanout.meetings.Get(e.Meeting).activeSpeaker
	m.activeSpeaker = e
	if m.gatherUntil != 0 && e.Claim < held.Claim {
		return
	}
	if e.Source != held.Source {
		m.lastSpeaker = held.Source
	}
	in.fanout.handle(now, e)
}

func (in *intake) media(now mono.Time, header *wire.MediaHeader, payload []byte) {
	if s := in.sources.Get(header.Source); s != nil {
		in.now = now
		s.cache.Add(now, header, payload)
	}
}

// tend does the periodic work.
func (in *intake) tend(now mono.Time) {
	in.now = now
	for _, m := range in.meetings.All() {
		if m.gatherUntil != 0 && now >= m.gatherUntil {
			m.gatherUntil = 0
			in.setSpeaker(now, m.activeSpeaker)
		}
	}
	for _, s := range in.sources.All() {
		if s.unconfirmed && s.meeting.gatherUntil == 0 {
			in.remove(now, s, false)
			continue
		}
		s.cache.Tend(now, func(need feed.WantKeyframe) { in.request(need) })
	}
}

// flush tells the parent what has changed.
func (in *intake) flush(now mono.Time) {
	needs := in.needs
	in.needs = in.needs[:0]
	if !in.changed || in.parent == nil {
		return
	}
	in.changed = false
	for _, m := range in.meetings.All() {
		if m.changed {
			m.changed = false
			d := in.demandOf(now, m)
			m.crowded = len(d.Wants) > mostUnlisted
			d.bound(in.fanout)
			in.parent.send(message{Demand: d})
		}
	}
	for _, need := range needs {
		in.parent.send(message{Need: &need})
	}
	for key, s := range in.sources.All() {
		if s.asks {
			s.asks = false
			in.parent.send(message{AskHome: &feed.AskHome{Source: key, Since: now}})
		}
	}
}

// demandOf takes it that those who ask for a speaker's higher layers by name will ask for the next speaker's too.
// So these cross the line while their requests do.
func (in *intake) demandOf(now mono.Time, m *takenMeeting) *demand {
	asked := in.fanout.meetings.Get(m.name)
	named := asked.wants.Get(asked.activeSpeaker.Source) | asked.wants.Get(m.lastSpeaker)
	d := &demand{Meeting: m.name, ActiveSpeaker: asked.watch.SpeakerLayers | named&^media.Only(protocol.Low)}
	for id, layers := range asked.wants.All() {
		d.Wants = append(d.Wants, want{Source: id, Layers: layers})
	}
	if m.gatherUntil == 0 {
		return d
	}
	if asked.wants.Get(asked.activeSpeaker.Source) == 0 {
		d.Wants = append(d.Wants, want{Source: asked.activeSpeaker.Source})
	}
	for i, w := range d.Wants {
		if s := in.sources.Get(media.KeyOf(m.name, w.Source)); s != nil && s.unconfirmed {
			d.Wants[i].Incarnation, d.Wants[i].Had = s.Incarnation, s.cache.Reached(now)
		}
	}
	return d
}
