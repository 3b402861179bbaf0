package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// gatherFor is how long the sources of far regions, and those that are moving too, take to be listed, unless a trunk lags.
const gatherFor = 2500 * time.Millisecond

// A count that changes by less than one in slightCount waits for slightCountWait. In a crowd it changes
// all the time, and a message to everybody costs a third of a speaker switch.
const (
	slightCount     = 50
	slightCountWait = 20 * time.Second
)

// meeting is what a shard knows of a meeting in which it has clients.
type meeting struct {
	shard   *Shard
	name    string
	clients []*Client
	// listeners are the places of the clients that have audio slots.
	listeners []int32
	chorus    chorus
	// sources holds those in the directory, and those that somebody asks for though they are not.
	sources  map[protocol.SourceID]*source
	listed   []*source     // those in the directory, in the order that they came
	openedAt mono.Time     // when its first client came
	farthest time.Duration // see feed.Farthest
	movedAt  mono.Time     // the latest of its clients' moves
	// thinnings are those of each layer, as last measured of any camera.
	thinnings [protocol.LayerCount]thinning

	floor, lastFloor protocol.SourceID
	floorSince       mono.Time
	pinned           bool
	floorWants       layerCounts
	watch            feed.Watch // as last told
	changed          bool
	toldCount        int
	toldCountAt      mono.Time

	// What a newcomer is told. directory is nil when it needs encoding again.
	directory, floorNotice, countNotice *Notice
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

func (s *Shard) meeting(name string) *meeting {
	m := s.meetings[name]
	if m == nil {
		m = &meeting{shard: s, name: name, sources: map[protocol.SourceID]*source{}}
		s.meetings[name] = m
	}
	return m
}

// admit tells a client of the meeting. One that resumes keeps its old list until this shard's can
// be whole: an empty one would make it drop its view.
func (m *meeting) admit(now mono.Time, c *Client) {
	if len(m.clients) == 0 {
		m.openedAt = now
	}
	c.meeting = m
	m.clients = append(m.clients, c)
	m.tellWatch() // at once, since a Publish must follow its Watch
	c.listOwed = c.arrivedAt != 0
	if !c.listOwed {
		c.notify(m.list())
	}
	if m.floorNotice != nil && c.mayKnowSpeaker(m.floor) {
		c.notify(m.floorNotice)
	}
	if m.countNotice != nil {
		c.notify(m.countNotice)
	}
}

// list is the full list, for a client that may know of every source.
func (m *meeting) list() *Notice {
	if m.directory == nil {
		m.directory = m.listOf(func(*source) bool { return true })
	}
	return m.directory
}

// listOf is a full list of the sources that a client may know of.
func (m *meeting) listOf(mayKnowOf func(*source) bool) *Notice {
	message := protocol.Message{Type: protocol.Sources, Full: true}
	for _, src := range m.listed {
		if mayKnowOf(src) {
			message.Sources = append(message.Sources, src.describe())
		}
	}
	return newNotice(message)
}

func (m *meeting) dismiss(c *Client) {
	m.clients = slices.DeleteFunc(m.clients, func(other *Client) bool { return other == c })
	if len(m.clients) > 0 {
		m.markChanged()
		return
	}
	m.tellWatch()
	for _, src := range m.listed { // the key of one that is only asked for may be another meeting's
		delete(m.shard.sources, src.key)
	}
	delete(m.shard.meetings, m.name)
}

func (m *meeting) markChanged() {
	if !m.changed {
		m.changed = true
		m.shard.changedMeetings = append(m.shard.changedMeetings, m)
	}
}

func (m *meeting) tellWatch() {
	m.changed = false
	if watch := (feed.Watch{Meeting: m.name, Clients: len(m.clients), FloorLayers: m.floorWants.union()}); watch != m.watch {
		m.watch = watch
		m.shard.request(watch)
	}
}

func (m *meeting) tellAll(notice *Notice) {
	for _, c := range m.clients {
		c.notify(notice)
	}
}

func (m *meeting) changeFloor(now mono.Time, e feed.FloorChanged) {
	id, pinned := e.Source, e.Pinned
	if id != m.floor || pinned != m.pinned {
		m.floorNotice, m.pinned = newNotice(protocol.Message{Type: protocol.Floor, Source: id, Pinned: pinned, Claim: e.Claim}), pinned
		for _, c := range m.clients {
			if c.mayKnowSpeaker(id) {
				c.notify(m.floorNotice)
				c.unnamed = 0
			}
		}
	}
	if id == m.floor {
		return
	}
	m.floor, m.lastFloor, m.floorSince = id, m.floor, now
	for _, c := range m.clients {
		c.floorChanged(now)
	}
}

func (m *meeting) changeCount(now mono.Time, count int) {
	if m.countNotice == nil || m.countNotice.Count != count {
		m.countNotice = newNotice(protocol.Message{Type: protocol.Count, Count: count})
	}
	m.tellCount(now)
}

// tellCount tells everybody of a new count, unless the change is slight and they were told lately.
func (m *meeting) tellCount(now mono.Time) {
	if m.countNotice == nil {
		return
	}
	change := max(m.countNotice.Count-m.toldCount, m.toldCount-m.countNotice.Count)
	if change == 0 || change*slightCount < m.toldCount && now.Sub(m.toldCountAt) < slightCountWait {
		return
	}
	m.toldCount, m.toldCountAt = m.countNotice.Count, now
	m.tellAll(m.countNotice)
}

// source returns a source, whether or not the directory has it.
func (m *meeting) source(id protocol.SourceID) *source {
	src := m.sources[id]
	if src == nil {
		src = &source{meeting: m, key: media.KeyOf(m.name, id)}
		m.sources[id] = src
	}
	return src
}

func (m *meeting) changeSource(now mono.Time, event feed.SourceChanged) {
	src := m.source(event.ID)
	before, wasListed := src.SourceChanged, src.listed
	src.SourceChanged, src.listed = event, true
	if !before.Unreachable {
		src.reachedAt = now
	}
	if !wasListed {
		m.listed = append(m.listed, src)
		m.shard.sources[src.key] = src
		src.wantVoice()
	} else if before.Incarnation != event.Incarnation {
		src.doubtAnew(now, before.Incarnation)
	}
	if !wasListed || liveLayers(before.Rates) != liveLayers(event.Rates) || before.Name != event.Name || before.Codec != event.Codec || before.Turns != event.Turns || before.Since != event.Since {
		m.directory = nil
		listing := src.listing()
		for _, c := range m.clients {
			if c.mayKnowOf(src) {
				c.notify(listing)
			}
		}
	}
	if !wasListed || before.Codec != event.Codec {
		for _, c := range m.clients {
			c.refit(now, src)
		}
	}
	// A mere change of rates waits for each viewer's next review.
	if !wasListed || before.Incarnation != event.Incarnation {
		src.restart(now)
	} else if liveLayers(before.Rates) != liveLayers(event.Rates) || before.Withheld != event.Withheld || before.Unreachable != event.Unreachable {
		src.reviewViewers(now)
	}
}

func (m *meeting) removeSource(now mono.Time, event feed.SourceGone) {
	src := m.sources[event.ID]
	if src == nil || !src.listed {
		return
	}
	src.listed, src.word, m.directory = false, word{}, nil
	m.listed = slices.DeleteFunc(m.listed, func(other *source) bool { return other == src })
	delete(m.shard.sources, src.key)
	message := protocol.Message{Type: protocol.Sources, Gone: []protocol.SourceID{event.ID}}
	if event.Incarnation > 0 {
		message.GoneIn = map[protocol.SourceID]uint32{event.ID: event.Incarnation}
	}
	m.tellAll(newNotice(message))
	src.restart(now)
	src.wantVoice()
}

func (src *source) listing() *Notice {
	return newNotice(protocol.Message{Type: protocol.Sources, Sources: []protocol.Source{src.describe()}})
}

func (src *source) describe() protocol.Source {
	described := protocol.Source{
		ID: src.key.ID, Kind: src.Kind.Name(), Participant: src.Participant, Name: src.Name,
		Codec: codec.Name(src.Codec), Layers: []protocol.Layer{}, Rotation: 90 * int(src.Turns), Since: src.Since,
	}
	for layer, rate := range src.Rates {
		if rate > 0 {
			described.Layers = append(described.Layers, protocol.Layer(layer))
		}
	}
	return described
}
