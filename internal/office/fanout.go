package office

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// fanout shares one feed among taps that come and go. It asks for the union of what they want, and tells a newcomer what is known.
type fanout struct {
	request func(feed.Request)
	// linger is how long a meeting outlasts its taps, so that the next finds what has come already.
	linger   time.Duration
	meetings ordered.Map[string, *meeting]
	sources  map[media.SourceKey]*source
}

// tap takes a fanout's events. It must not call back.
type tap interface {
	handle(now mono.Time, event feed.Event)
}

type meeting struct {
	watch         feed.Watch // as last asked
	wants         ordered.Map[protocol.SourceID, media.LayerSet]
	taps          ordered.Map[tap, *interest]
	sources       ordered.Map[protocol.SourceID, *source]
	activeSpeaker feed.ActiveSpeakerChanged
	count         feed.CountChanged
	farthest      feed.Farthest
	keptUntil     mono.Time
}

type interest struct {
	activeSpeaker media.LayerSet
	wants         ordered.Map[protocol.SourceID, media.LayerSet]
}

type source struct {
	feed.SourceChanged
	frames [protocol.LayerCount]*feed.Frames // the latest of each stream that flows
}

func newFanout(request func(feed.Request)) *fanout {
	return &fanout{request: request, sources: map[media.SourceKey]*source{}}
}

// ask takes a tap's request.
func (f *fanout) ask(now mono.Time, from tap, request feed.Request) {
	switch r := request.(type) {
	case feed.Watch:
		f.watch(now, from, r)
	case feed.Want:
		if m := f.meetings.Get(r.Meeting); m != nil && m.taps.Get(from) != nil {
			setLayers(&m.taps.Get(from).wants, r.Source, r.Layers)
			f.mergeWants(m, r.Source)
		}
	case feed.WantKeyframe, feed.AskHome:
		f.request(r)
	}
}

func setLayers(wants *ordered.Map[protocol.SourceID, media.LayerSet], id protocol.SourceID, layers media.LayerSet) {
	if layers == 0 {
		wants.Delete(id)
	} else {
		wants.Set(id, layers)
	}
}

func (f *fanout) watch(now mono.Time, from tap, watch feed.Watch) {
	m := f.meetings.Get(watch.Meeting)
	if m == nil {
		m = &meeting{watch: feed.Watch{Meeting: watch.Meeting}}
		f.meetings.Set(watch.Meeting, m)
	}
	switch had := m.taps.Get(from); {
	case watch.Open() && had == nil:
		m.taps.Set(from, &interest{activeSpeaker: watch.SpeakerLayers})
		m.greet(now, from)
	case watch.Open():
		had.activeSpeaker = watch.SpeakerLayers
	case had != nil:
		m.taps.Delete(from)
		m.keptUntil = now.Add(f.linger)
		for id := range had.wants.All() {
			f.mergeWants(m, id)
		}
	}
	merged := feed.Watch{Meeting: watch.Meeting, Relayed: m.taps.Len() > 0 || now < m.keptUntil}
	for _, each := range m.taps.All() {
		merged.SpeakerLayers |= each.activeSpeaker
	}
	if merged != m.watch {
		m.watch = merged
		f.request(merged)
	}
	if !merged.Open() {
		for id := range m.sources.All() {
			delete(f.sources, media.KeyOf(watch.Meeting, id))
		}
		f.meetings.Delete(watch.Meeting)
	}
}

func (f *fanout) mergeWants(m *meeting, id protocol.SourceID) {
	var layers media.LayerSet
	for _, each := range m.taps.All() {
		layers |= each.wants.Get(id)
	}
	if layers != m.wants.Get(id) {
		setLayers(&m.wants, id, layers)
		f.request(feed.Want{Meeting: m.watch.Meeting, Source: id, Layers: layers})
	}
}

func (m *meeting) greet(now mono.Time, to tap) {
	for _, s := range m.sources.All() {
		to.handle(now, s.SourceChanged)
		for _, frames := range s.frames {
			if frames != nil {
				to.handle(now, frames)
			}
		}
	}
	if m.activeSpeaker.Source != 0 {
		to.handle(now, m.activeSpeaker)
	}
	if m.count.Count != 0 {
		to.handle(now, m.count)
	}
	if m.farthest.RoundTrip != 0 || m.farthest.Cut {
		to.handle(now, m.farthest)
	}
}

// handle takes an event of the feed.
func (f *fanout) handle(now mono.Time, event feed.Event) {
	m := f.meetings.Get(f.meetingOf(event))
	if m == nil {
		return
	}
	switch e := event.(type) {
	case *feed.Frames:
		if s := f.sources[e.Source]; s.Kind != media.Microphone && s.Incarnation == e.Incarnation {
			s.frames[e.Layer] = e
		}
	case feed.SourceChanged:
		s := m.sources.Get(e.ID)
		if s == nil || s.Incarnation != e.Incarnation {
			s = new(source)
			m.sources.Set(e.ID, s)
		}
		s.SourceChanged, f.sources[media.KeyOf(e.Meeting, e.ID)] = e, s
	case feed.SourceGone:
		m.sources.Delete(e.ID)
		delete(f.sources, media.KeyOf(e.Meeting, e.ID))
	case feed.ActiveSpeakerChanged:
		m.activeSpeaker = e
	case feed.CountChanged:
		m.count = e
	case feed.Farthest:
		m.farthest = e
	}
	for to := range m.taps.All() {
		to.handle(now, event)
	}
}

func (f *fanout) meetingOf(event feed.Event) string {
	var listed *source
	switch e := event.(type) {
	case *feed.Frames:
		listed = f.sources[e.Source]
	case feed.Vouched:
		listed = f.sources[e.Source]
	case feed.SourceChanged:
		return e.Meeting
	case feed.SourceGone:
		return e.Meeting
	case feed.ActiveSpeakerChanged:
		return e.Meeting
	case feed.CountChanged:
		return e.Meeting
	case feed.Farthest:
		return e.Meeting
	}
	if listed == nil {
		return ""
	}
	return listed.Meeting
}

// expire lets go of the meetings that have lingered, and of the streams that have stopped.
func (f *fanout) expire(now mono.Time) {
	for name, m := range f.meetings.All() {
		if m.taps.Len() == 0 {
			f.watch(now, nil, feed.Watch{Meeting: name})
		}
	}
	for _, s := range f.sources {
		for layer, frames := range s.frames {
			if frames != nil && now.Sub(frames.Recent[len(frames.Recent)-1].Ready) > feed.CacheSpan {
				s.frames[layer] = nil
			}
		}
	}
}
