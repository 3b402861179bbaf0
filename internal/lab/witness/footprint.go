package witness

import "trunkline/internal/sys/preload"

// Footprint adds the memory, outside v itself, that HandUp uses now.
func (v *Viewer) Footprint(l *preload.List) {
	preload.AddUpTo(l, v, &v.room)
	preload.Add(l, &v.attendee.Office)
	preload.AddSlice(l, v.sources[:min(len(v.sources), len(v.room))])
	for _, s := range v.watched {
		preload.Add(l, s)
	}
}

// Footprint adds the memory that Offered uses now.
func (m *LastMile) Footprint(l *preload.List) {
	preload.AddUpTo(l, m, &m.room)
	preload.AddSlice(l, m.slots)
	for i := range m.slots {
		if place := int(m.slots[i].place); place < len(m.sources) {
			preload.Add(l, &m.sources[place])
		}
	}
}

// Footprint adds the memory that Hear uses now.
func (l *Listener) Footprint(list *preload.List) {
	if l != nil {
		preload.Add(list, l)
		preload.Add(list, l.attendee)
		preload.AddSlice(list, l.voices[:min(len(l.voices), usualVoices)])
	}
}

// Footprint adds the memory that Tick uses now.
func (s *Session) Footprint(l *preload.List) {
	preload.Add(l, &s.pending)
	preload.AddSlice(l, s.pending)
}
