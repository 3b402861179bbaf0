package mesh

import (
	"iter"
	"math/bits"
	"slices"
	"strings"

	"trunkline/internal/backbone/wire"
	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
)

// Relay is a member of the cluster. Its Region and Place are numbers that this mesh has given.
type Relay struct {
	cluster.Relay
	Place int

	report *record // its newest status, as in Mesh.records

	gone    bool // a reload has removed it
	awaited bool // a reload has added it, and it has not been reached yet
}

// places is a set of the relays of one region.
type places uint64

func (r *Relay) only() places { return 1 << r.Place }

func (p places) has(r *Relay) bool { return p&r.only() != 0 }

func (p places) count() int { return bits.OnesCount64(uint64(p)) }

// beats orders parts that have the same reach: the larger, then the one with the lowest name.
func (p places) beats(q places, byName []*Relay) bool {
	if p.count() != q.count() {
		return p.count() > q.count()
	}
	lowest := slices.IndexFunc(byName, (p | q).has)
	return lowest >= 0 && !q.has(byName[lowest])
}

// RegionSet is a set of regions, by number.
type RegionSet uint32

// AllRegions has every number that a region can have.
const AllRegions RegionSet = 1<<wire.MaxRegions - 1

func onlyRegion(number int) RegionSet { return 1 << number }

// Has reports whether a region is in the set.
func (s RegionSet) Has(region int) bool { return s&onlyRegion(region) != 0 }

func (s RegionSet) count() int { return bits.OnesCount32(uint32(s)) }

func (s RegionSet) first() int { return bits.TrailingZeros32(uint32(s)) }

func (s RegionSet) each(yield func(int) bool) {
	for s != 0 && yield(s.first()) {
		s &= s - 1
	}
}

// roster numbers regions and places. A number stays for as long as its owner is in the file, so two
// relays that have read different files may number differently: see legend.
type roster struct {
	names    []string                  // by number; empty for one that is free
	regions  [wire.MaxRegions][]*Relay // by name
	byPlace  [wire.MaxRegions][]*Relay // nil for a place that is free
	byID     map[cluster.RelayID]*Relay
	adjacent [wire.MaxRegions]RegionSet
	// namedFrom counts the relays of a region and of those with higher names.
	namedFrom [wire.MaxRegions]int
}

// load makes the roster that of a layout, and returns the relays that are new to it.
func (r *roster) load(layout *cluster.Layout) (added []*Relay) {
	old := *r
	var names []string
	for _, region := range layout.Regions {
		names = append(names, region.Name)
	}
	*r = roster{names: renumber(old.names, names, wire.MaxRegions), byID: map[cluster.RelayID]*Relay{}}
	for _, region := range layout.Regions {
		number := r.number(region.Name)
		for _, stated := range region.Relays {
			relay := old.byID[stated.ID]
			if relay == nil || old.names[relay.Region] != region.Name {
				relay = &Relay{Relay: cluster.Relay{ID: stated.ID, Name: stated.Name, Region: number}}
				added = append(added, relay)
			}
			r.regions[number], r.byID[relay.ID] = append(r.regions[number], relay), relay
		}
		slices.SortFunc(r.regions[number], func(a, b *Relay) int { return strings.Compare(a.Name, b.Name) })
		r.byPlace[number] = renumber(old.byPlace[number], r.regions[number], wire.MaxRelaysPerRegion)
		for place, relay := range r.byPlace[number] {
			if relay != nil {
				relay.Place = place
			}
		}
	}
	for _, trunk := range layout.Trunks {
		a, b := r.number(names[trunk.Between[0]]), r.number(names[trunk.Between[1]])
		r.adjacent[a], r.adjacent[b] = r.adjacent[a]|onlyRegion(b), r.adjacent[b]|onlyRegion(a)
	}
	left := len(r.byID)
	for _, name := range slices.Sorted(slices.Values(names)) {
		number := r.number(name)
		r.namedFrom[number], left = left, left-len(r.regions[number])
	}
	for id, relay := range old.byID {
		relay.gone = r.byID[id] != relay
	}
	return added
}

// renumber keeps the items that stay at their index. A new one gets an index that was free already,
// or only at the limit one that has just been freed.
func renumber[T comparable](before, items []T, limit int) []T {
	var free T
	after := slices.Clone(before)
	for i, item := range after {
		if !slices.Contains(items, item) {
			after[i] = free
		}
	}
	for _, item := range items {
		if slices.Contains(after, item) {
			continue
		}
		i := 0
		for i < len(after) && (after[i] != free || before[i] != free) {
			i++
		}
		switch {
		case i < len(after):
			after[i] = item
		case len(after) < limit:
			after = append(after, item)
		default:
			after[slices.Index(after, free)] = item
		}
	}
	return after
}

// number is -1 for a region that is not known.
func (r *roster) number(region string) int {
	if region == "" {
		return -1
	}
	return slices.Index(r.names, region)
}

// joined returns a region and those that trunks join to it, passing only through some.
func (r *roster) joined(region int, through RegionSet) RegionSet {
	found := onlyRegion(region)
	for done := RegionSet(0); done != found; {
		next := (found &^ done).first()
		found, done = found|r.adjacent[next]&through, done|onlyRegion(next)
	}
	return found
}

func (r *roster) whole(region int) (all places) {
	for _, relay := range r.regions[region] {
		all |= relay.only()
	}
	return all
}

func (r *roster) each(region int, set places) iter.Seq[*Relay] {
	return func(yield func(*Relay) bool) {
		for ; set != 0; set &= set - 1 {
			if !yield(r.byPlace[region][bits.TrailingZeros64(uint64(set))]) {
				return
			}
		}
	}
}

// write names a set by ids, so that it means the same to a relay whose cluster file is older or newer.
func (r *roster) write(region int, set places) []byte {
	var ids pack.Writer
	for relay := range r.each(region, set) {
		ids = ids.Uint32(uint32(relay.ID))
	}
	return ids
}

// read leaves out the relays that are not known to be in region.
func (r *roster) read(region int, ids []byte) (set places) {
	for from := pack.NewReader(ids); from.More(); {
		if relay := r.byID[cluster.RelayID(from.Uint32())]; relay != nil && relay.Region == region {
			set |= relay.only()
		}
	}
	return set
}
