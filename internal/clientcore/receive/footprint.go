package receive

import "trunkline/internal/sys/preload"

// Footprint adds the memory that a packet in order, and the feedback on it, use now.
func (r *Receiver) Footprint(l *preload.List) {
	preload.AddUpTo(l, r, &r.room.slots)
	preload.Add(l, &r.playout.hooks)
	r.arrivals.Footprint(l)
	preload.AddSlice(l, r.slots)
	for i := range r.slots {
		preload.Add(l, r.slots[i].stream)
	}
}
