package crowd

import "trunkline/internal/sys/preload"

// surveyEvery is after how many plays a member's footprint is listed again. It moves with its view.
const surveyEvery = 16

// footprint is the memory that playing a member uses, all of which is cold.
type footprint struct {
	list  preload.List
	media int // where the part begins that only media needs
	plays uint
}

// warm reads the memory that any play uses.
func (m *member) warm() { m.footprint.list[:m.footprint.media].Read() }

// warmMedia reads the rest.
func (m *member) warmMedia() { m.footprint.list[m.footprint.media:].Read() }

// survey follows a play, when what it looks at is at hand.
func (m *member) survey() {
	c, f := m.home, &m.footprint
	f.plays++
	if f.plays%surveyEvery != 0 || c == nil || c.socket == nil || m.phase != present || m.sends {
		return
	}
	l := &f.list
	*l = (*l)[:0]
	preload.Add(l, m)
	preload.Add(l, c)
	preload.Add(l, c.socket)
	m.session.Footprint(l)
	f.media = len(*l)
	m.down.addFootprint(l)
	m.up.addFootprint(l)
	m.client.Footprint(l)
	m.role.addFootprint(l)
}

func (l *lane) addFootprint(list *preload.List) {
	const usualParcels = 8
	if !l.plain {
		preload.Add(list, l.link)
		preload.AddSlice(list, l.parcels[:min(cap(l.parcels), usualParcels)])
	}
}

func (a *attendee) addFootprint(l *preload.List) {
	preload.Add(l, &a.viewer)
	preload.Add(l, &a.reviewAt)
	a.viewer.Footprint(l)
	a.ears.Footprint(l)
	if a.home.witness != nil {
		a.home.witness.Footprint(l)
	}
}

// A sender is served so often that its memory stays at hand.
func (*sender) addFootprint(*preload.List) {}
