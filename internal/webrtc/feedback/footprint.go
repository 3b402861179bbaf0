package feedback

import "trunkline/internal/sys/preload"

// Footprint adds the memory, outside a itself, that the arrivals of one usual report take.
func (a *Arrivals) Footprint(l *preload.List) {
	const usual = 32
	preload.AddSlice(l, a.ticks[:min(cap(a.ticks), usual)])
}
