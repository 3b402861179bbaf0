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
	plays uint
	room  [usualRuns]uint64 // for the list, so that it can be asked for without being read
}

// warm asks for the memory that a play uses, all of which is cold. It comes while the socket is read.
func (m *member) warm() {
	m.footprint.list.Fetch()
	prefetch.Now(m.loop.footprints[m.loop.routine.nextBut(m.number)])
	for _, p := range m.down.parcels[m.down.first:] {
		prefetch.Slice(p.data)
	}
}

// survey follows a play, when what it looks at is at hand.
func (m *member) survey() {
	c, l := m.home, &m.footprint.list
	m.footprint.plays++
	if m.footprint.plays%surveyEvery != 0 || c == nil || c.socket == nil || m.phase != present || m.sends {
		return
	}
	*l = m.footprint.room[:0]
	m.role.addFootprint(l)
	prefetch.Add(l, c)
	prefetch.Add(l, c.socket)
	m.down.addFootprint(l)
	m.up.addFootprint(l)
	m.client.Footprint(l)
	m.session.Footprint(l)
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
	a.viewer.Footprint(l)
	a.ears.Footprint(l)
	if a.home.witness != nil {
		a.home.witness.Footprint(l)
	}
}

// A sender is served so often that its memory stays at hand.
func (*sender) addFootprint(*prefetch.List) {}
