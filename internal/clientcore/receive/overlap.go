package receive

import (
	"slices"

	"trunkline/protocol"
)

// overlap is the time in which a retired Receiver and its successor both get media.
// Each source is the retired one's until the successor has had a packet of it.
type overlap struct {
	awaited, taken []protocol.SourceID
}

// Retire makes way for the Playout's next Receiver, and plays on until EndOverlap. Hooks see its
// slots numbered on from those of the next, which has as many.
func (r *Receiver) Retire() {
	r.retired, r.playout.overlap = true, new(overlap)
	for i := range r.slots {
		r.slots[i].index += len(r.slots)
	}
}

// Await names the sources that the retired Receiver's relay goes on playing.
func (p *Playout) Await(marks []protocol.Mark) {
	for _, mark := range marks {
		if mark.Playing {
			p.overlap.awaited = append(p.overlap.awaited, mark.Source)
		}
	}
}

// Relieved reports whether the next Receiver has taken all of them.
func (p *Playout) Relieved() bool {
	o := p.overlap
	return !slices.ContainsFunc(o.awaited, func(id protocol.SourceID) bool { return !slices.Contains(o.taken, id) })
}

// EndOverlap says that the retired Receiver has had its last call.
func (p *Playout) EndOverlap() { p.overlap = nil }

func (o *overlap) admits(r *Receiver, source protocol.SourceID) bool {
	taken := slices.Contains(o.taken, source)
	if !r.retired && !taken {
		o.taken = append(o.taken, source)
	}
	return !r.retired || !taken
}
