package directory

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// Demand gathers the changes in what a shard's clients want, so that the cascade is told once of many.
type Demand struct {
	request  func(feed.Request)
	meetings []*Meeting
	entries  []*Entry
}

// NewDemand takes the shard's way to the cascade.
func NewDemand(request func(feed.Request)) *Demand { return &Demand{request: request} }

// Flush sends the cascade the union of what the clients want, where that has changed.
func (d *Demand) Flush() {
	for _, m := range d.meetings {
		m.tellWatch()
	}
	for _, e := range d.entries {
		e.tellWant()
	}
	d.meetings = slices.Delete(d.meetings, 0, len(d.meetings))
	d.entries = slices.Delete(d.entries, 0, len(d.entries))
}

// layerCounts is how many want each layer.
type layerCounts [protocol.LayerCount]int

func (counts *layerCounts) move(from, to media.LayerSet) {
	for layer := range counts {
		counts[layer] += int(to>>layer&1) - int(from>>layer&1)
	}
}

func (counts *layerCounts) union() (layers media.LayerSet) {
	for layer, count := range counts {
		if count > 0 {
			layers |= 1 << layer
		}
	}
	return layers
}

// WantOfSpeaker changes the layers that one client will need of the next speaker.
func (m *Meeting) WantOfSpeaker(before, after media.LayerSet) {
	m.speakerWants.move(before, after)
	m.markChanged()
}

func (m *Meeting) markChanged() {
	if !m.changed {
		m.changed = true
		m.demand.meetings = append(m.demand.meetings, m)
	}
}

func (m *Meeting) tellWatch() {
	m.changed = false
	watch := m.heads.In(feed.Watch{Meeting: m.Name, Resumed: m.resumed, Dropped: m.dropped, Silent: m.silent, SpeakerLayers: m.speakerWants.union()})
	if watch != m.watch {
		m.watch = watch
		m.demand.request(watch)
	}
}

// Want changes the layers that one user of the source needs.
func (e *Entry) Want(before, after media.LayerSet) {
	e.wants.move(before, after)
	e.markChanged()
}

// WantKeyframe asks for a keyframe of a layer that begins beyond after.
func (e *Entry) WantKeyframe(layer protocol.Layer, after media.Seq) {
	e.tellWant() // the cascade heeds the request only for a wanted layer
	e.meeting.demand.request(feed.WantKeyframe{Source: e.Key, Incarnation: e.Incarnation, Layer: layer, After: after})
}

func (e *Entry) markChanged() {
	if !e.changed {
		e.changed = true
		demand := e.meeting.demand
		demand.entries = append(demand.entries, e)
	}
}

func (e *Entry) tellWant() {
	e.changed = false
	m := e.meeting
	if layers := e.wants.union(); layers != e.Wanted && len(m.members) > 0 {
		e.Wanted = layers
		m.demand.request(feed.Want{Meeting: m.Name, Source: e.Key.ID, Layers: layers})
	}
	e.askHome()
	if !e.Listed && e.holders == 0 && m.sources[e.Key.ID] == e {
		delete(m.sources, e.Key.ID)
		m.forget(e.Key.ID)
	}
}
