package witness

import "trunkline/internal/sys/prefetch"

// Footprint adds the memory, outside v itself, that HandUp uses now.
func (v *Viewer) Footprint(l *prefetch.List) {
	for _, s := range v.watched {
		prefetch.Add(l, s)
	}
}

// Footprint adds the memory that Offered uses now.
func (m *LastMile) Footprint(l *prefetch.List) {
	prefetch.Add(l, m)
	if len(m.slots) > usualSlots {
		prefetch.AddSlice(l, m.slots)
	}
	for i := range m.slots {
		if place := int(m.slots[i].place); place < len(m.sources) {
			prefetch.Add(l, &m.sources[place])
		}
	}
}

// Footprint adds the memory that Hear uses now.
func (l *Listener) Footprint(list *prefetch.List) {
	if l != nil {
		prefetch.Add(list, l)
		prefetch.Add(list, l.attendee)
		prefetch.AddSlice(list, l.voices[:min(len(l.voices), usualVoices)])
	}
}

// Footprint adds the memory that Tick uses now.
func (s *Session) Footprint(l *prefetch.List) {
	prefetch.Add(l, &s.pending)
	prefetch.AddSlice(l, s.pending)
}
