package mesh

import (
	"iter"
	"math/bits"
	"slices"
	"strings"

	"trunkline/internal/cluster"
	"trunkline/internal/pack"
)

// Relay is a member of the cluster.
type Relay struct {
	cluster.Relay
	// Place is its position in its region, by name.
	Place int
}

// places is a set of the relays of one region.
type places uint64

func (r *Relay) only() places { return 1 << r.Place }

func (p places) has(r *Relay) bool { return p&r.only() != 0 }

func (p places) count() int { return bits.OnesCount64(uint64(p)) }

// beats orders the parts of a split region: the larger, then the one with the lowest name.
func (p places) beats(q places) bool {
	if p.count() != q.count() {
		return p.count() > q.count()
	}
	return bits.TrailingZeros64(uint64(p)) < bits.TrailingZeros64(uint64(q))
}

type roster struct {
	regions [][]*Relay // by place
	byID    map[cluster.RelayID]*Relay
}

func newRoster(layout *cluster.Layout) roster {
	r := roster{regions: make([][]*Relay, len(layout.Regions)), byID: map[cluster.RelayID]*Relay{}}
	relays := layout.Relays()
	slices.SortFunc(relays, func(a, b cluster.Relay) int { return strings.Compare(a.Name, b.Name) })
	for _, relay := range relays {
		member := &Relay{Relay: relay, Place: len(r.regions[relay.Region])}
		r.regions[relay.Region], r.byID[relay.ID] = append(r.regions[relay.Region], member), member
	}
	return r
}

func (r roster) whole(region int) places { return 1<<len(r.regions[region]) - 1 }

func (r roster) each(region int, set places) iter.Seq[*Relay] {
	return func(yield func(*Relay) bool) {
		for ; set != 0; set &= set - 1 {
			if !yield(r.regions[region][bits.TrailingZeros64(uint64(set))]) {
				return
			}
		}
	}
}

// write names a set by ids, so that it means the same to a relay whose cluster file is older or newer.
func (r roster) write(w pack.Writer, region int, set places) pack.Writer {
	w = w.Uint(uint64(set.count()))
	for relay := range r.each(region, set) {
		w = w.Uint32(uint32(relay.ID))
	}
	return w
}

// read leaves out the relays that are not known to be in region.
func (r roster) read(from *pack.Reader, region int) (set places) {
	for range from.Count() {
		if relay := r.byID[cluster.RelayID(from.Uint32())]; relay != nil && relay.Region == region {
			set |= relay.only()
		}
	}
	return set
}
