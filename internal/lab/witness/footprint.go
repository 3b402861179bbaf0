package witness

import "trunkline/internal/sys/prefetch"

// Footprint adds the memory that HandUp and Tick use now.
func (v *Viewer) Footprint(l *prefetch.List) {
	prefetch.Add(l, v)
	prefetch.AddSlice(l, v.sources)
	prefetch.AddSlice(l, v.watched)
	for _, s := range v.watched {
		prefetch.Add(l, s)
	}
}

// Footprint adds the memory that Offered uses now.
func (m *LastMile) Footprint(l *prefetch.List) {
	prefetch.Add(l, m)
	prefetch.AddSlice(l, m.slots)
	prefetch.AddSlice(l, m.sources)
}

// Footprint adds the memory that Tick uses now.
func (s *Session) Footprint(l *prefetch.List) {
	prefetch.Add(l, &s.pending)
	prefetch.AddSlice(l, s.pending)
}
