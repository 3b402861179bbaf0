package subscribe

import (
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// Nearly all frames go to a slot that plays what it should, on a link with room. There is nothing to decide for those, so
// they join the batch whole, as they were prepared. They leave as the same bytes as from the queue, which takes all else.

// steady reports whether the slot has only to go on with the next frame of its layer.
func (s *slot) steady() bool {
	return s.Playing == s.Target && s.Playing != media.NoLayer && s.Steady() && len(s.owed) == 0 && s.borrowed == 0 && !s.Trickles && !s.keys.wanted
}

// sendSteady serves slots in their order, until one needs the queue. It returns how many are done.
func (sub *Subscriber) sendSteady(now mono.Time, slots []*slot, r *round) int {
	if r.Contended() || sub.clogged || sub.handover.given || sub.access.startup.basesOnly {
		return 0
	}
	for rank, s := range slots {
		if !s.steady() {
			return rank
		}
		st := &s.source.streams[s.Playing]
		for st.Newest > s.Last && (!r.oneFrame || s.sentAt != now) {
			if !sub.addWhole(now, s, st) {
				return rank
			}
		}
	}
	return len(slots)
}

// addWhole adds a steady slot's next frame to the batch, and reports whether it could.
func (sub *Subscriber) addWhole(now mono.Time, s *slot, st *stream) bool {
	f := st.prepared.After(s.Last)
	if f == nil || now.Sub(f.Ready) > longestBacklog {
		return false
	}
	bytes := sub.out.Size(f)
	if !sub.access.pacer.Fits(now, bytes) {
		return false
	}
	s.Last = f.Last
	s.noteBegun(now, false)
	s.commit(now, &f.Frame, f.Head)
	sub.scheduler.batch.AddFrame(&sub.out, &s.Stream, f)
	s.noteSent(now, f.Tail, len(f.Packets), bytes)
	s.noteEnd(now, f.Ready)
	return true
}
