package feedback

import "trunkline/internal/sys/prefetch"

// Footprint adds the memory, outside a itself, that the arrivals of one usual report take.
func (a *Arrivals) Footprint(l *prefetch.List) {
	const usual = 32
	prefetch.AddSlice(l, a.ticks[:min(cap(a.ticks), usual)])
}
