package receive

import "trunkline/internal/sys/prefetch"

// Footprint adds the memory that a packet in order, and the feedback on it, use now.
func (r *Receiver) Footprint(l *prefetch.List) {
	prefetch.Add(l, r)
	prefetch.Add(l, &r.playout.hooks)
	prefetch.AddClosure(l, r.playout.hooks.Packet)
	prefetch.AddClosure(l, r.playout.hooks.Arrival)
	prefetch.AddClosure(l, r.playout.hooks.Sound)
	prefetch.AddClosure(l, r.config.Send)
	r.arrivals.Footprint(l)
	if len(r.slots) > len(r.room.slots) {
		prefetch.AddSlice(l, r.slots)
	}
	for i := range r.slots {
		prefetch.Add(l, r.slots[i].stream)
	}
}
