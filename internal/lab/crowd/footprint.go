package crowd

import "trunkline/internal/sys/prefetch"

const (
	// surveyEvery is after how many plays a member's footprint is listed again. It moves with its view.
	surveyEvery = 8
	// usualRuns is room for the footprint of a stage and eight tiles.
	usualRuns = 64
)

// footprint is the memory that playing a member uses.
type footprint struct {
	list  prefetch.List
	media int // where the part begins that only media needs
	plays uint
	room  [usualRuns]uint64 // for the list, so that it can be asked for without being read
}

// warm asks for the memory that any play uses, all of which is cold.
func (m *member) warm() {
	m.footprint.list[:m.footprint.media].Fetch()
	prefetch.Now(m.loop.footprints[m.loop.routine.nextBut(m.number)])
}

// warmMedia asks for the rest.
func (m *member) warmMedia() {
	m.footprint.list[m.footprint.media:].Fetch()
	for i := m.down.first; i < len(m.down.parcels); i++ {
		prefetch.Slice(m.down.parcels[i].data)
	}
}

// survey follows a play, when what it looks at is at hand.
func (m *member) survey() {
	c, l := m.home, &m.footprint.list
	m.footprint.plays++
	if m.footprint.plays%surveyEvery != 0 || c == nil || c.socket == nil || m.phase != present || m.sends {
		return
	}
	*l, m.footprint.media = m.footprint.room[:0], 0
	prefetch.Add(l, c)
	prefetch.Add(l, c.socket)
	m.down.addFootprint(l)
	m.up.addFootprint(l)
	m.client.Footprint(l)
	m.session.Footprint(l)
	m.role.addFootprint(l)
}

func (l *lane) addFootprint(list *prefetch.List) {
	const usualParcels = 8
	if !l.plain {
		prefetch.Add(list, l.link)
		prefetch.AddSlice(list, l.parcels[:min(cap(l.parcels), usualParcels)])
	}
}

func (a *attendee) addFootprint(l *prefetch.List) {
	prefetch.Add(l, a)
	prefetch.Add(l, a.viewer)
	a.footprint.media = len(*l)
	a.viewer.Footprint(l)
	a.ears.Footprint(l)
	if a.home.witness != nil {
		a.home.witness.Footprint(l)
	}
}

// A sender is served so often that its memory stays at hand.
func (*sender) addFootprint(*prefetch.List) {}
