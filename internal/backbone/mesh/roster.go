package mesh

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strings"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// Relay is a member of the cluster. Its Region and Place are numbers that this mesh has given.
type Relay struct {
	cluster.Relay
	Place int

	report *record // its newest status, as in Mesh.records
	gauge  gauge

	buried  [2]uint64 // its last processes that are known to have died
	gone    bool      // a reload has removed it
	awaited bool      // a reload has added it, and it has not been reached yet

	refusedUntil mono.Time // how long its port counts as closed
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

// roster numbers regions and places. A number that names a ticket stays with its owner for a while after that has left the
// file, since the ticket may still be under way. So two relays may number differently: see idtable.go.
type roster struct {
	regionOwners []string                           // by number
	placeOwners  [wire.MaxRegions][]cluster.RelayID // by region and place

	names    []string                  // by number; empty for one that is not in the file
	regions  [wire.MaxRegions][]*Relay // by name
	byPlace  [wire.MaxRegions][]*Relay // nil for a place that is free
	byID     map[cluster.RelayID]*Relay
	adjacent trunkMap
	// namedFrom counts the relays of a region and of those with higher names.
	namedFrom [wire.MaxRegions]int
}

// checkRoom refuses a layout that needs more numbers for tickets than are left: those of regions, and of the places in one's own.
func (r *roster) checkRoom(layout *cluster.Layout, own int) error {
	regions, relays := slices.Clone(r.regionOwners), slices.Clone(r.placeOwners[own])
	for _, region := range layout.Regions {
		regions = admit(regions, region.Name, math.MaxInt)
		if region.Name == r.names[own] {
			for _, relay := range region.Relays {
				relays = admit(relays, relay.ID, math.MaxInt)
			}
		}
	}
	switch {
	case len(regions) > wire.MaxRegions:
		return fmt.Errorf("with this file the relay would have known more than %d regions since it started: restart it instead", wire.MaxRegions)
	case len(relays) > wire.MaxRelaysPerRegion:
		return fmt.Errorf("with those that have just left, the relay would know more than %d relays of its region: try again in %v", wire.MaxRelaysPerRegion, 3*restFor)
	}
	return nil
}

// load makes the roster that of a layout that it has room for. It returns the relays that are new to it.
func (r *roster) load(layout *cluster.Layout) (added []*Relay) {
	old := *r
	var names []string
	for _, region := range layout.Regions {
		names = append(names, region.Name)
	}
	*r = roster{placeOwners: old.placeOwners, byID: map[cluster.RelayID]*Relay{}}
	r.regionOwners = renumber(old.regionOwners, names, wire.MaxRegions)
	r.names = make([]string, len(r.regionOwners))
	for _, name := range names {
		r.names[slices.Index(r.regionOwners, name)] = name
	}
	for _, region := range layout.Regions {
		number := r.number(region.Name)
		for _, stated := range region.Relays {
			relay := old.byID[stated.ID]
			if relay == nil || old.names[relay.Region] != region.Name {
				relay = &Relay{Relay: cluster.Relay{ID: stated.ID, Name: stated.Name, Region: number}}
				added = append(added, relay)
			}
			relay.Zone, relay.Stage = stated.Zone, stated.Stage
			r.regions[number], r.byID[relay.ID] = append(r.regions[number], relay), relay
		}
		slices.SortFunc(r.regions[number], func(a, b *Relay) int { return strings.Compare(a.Name, b.Name) })
		var ids []cluster.RelayID
		for _, relay := range r.regions[number] {
			ids = append(ids, relay.ID)
		}
		owners := renumber(r.placeOwners[number], ids, wire.MaxRelaysPerRegion)
		r.placeOwners[number], r.byPlace[number] = owners, make([]*Relay, len(owners))
		for _, relay := range r.regions[number] {
			relay.Place = slices.Index(owners, relay.ID)
			r.byPlace[number][relay.Place] = relay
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

// renumber gives a number to each item that has none. If they run out, it frees those of all other owners.
func renumber[T comparable](before, items []T, limit int) []T {
	owners := slices.Clone(before)
	for _, item := range items {
		owners = admit(owners, item, limit)
		if slices.Contains(owners, item) {
			continue
		}
		for i, owner := range owners {
			if !slices.Contains(items, owner) {
				clear(owners[i : i+1])
			}
		}
		owners = admit(owners, item, limit)
	}
	return owners
}

// admit gives an item a free number, if it has none and there is one.
func admit[T comparable](owners []T, item T, limit int) []T {
	var nobody T
	switch free := slices.Index(owners, nobody); {
	case slices.Contains(owners, item):
	case free >= 0:
		owners[free] = item
	case len(owners) < limit:
		owners = append(owners, item)
	}
	return owners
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
	return r.adjacent.joined(region, through)
}

// trunkMap is each region's neighbours.
type trunkMap [wire.MaxRegions]RegionSet

func (adjacent *trunkMap) cut(region int, from RegionSet) {
	adjacent[region] &^= from
	for other := range from.each {
		adjacent[other] &^= onlyRegion(region)
	}
}

func (adjacent *trunkMap) joined(region int, through RegionSet) RegionSet {
	found := onlyRegion(region)
	for done := RegionSet(0); done != found; {
		next := (found &^ done).first()
		found, done = found|adjacent[next]&through, done|onlyRegion(next)
	}
	return found
}

func (r *roster) whole(region int) (all places) {
	for _, relay := range r.regions[region] {
		all |= relay.only()
	}
	return all
}

// each leaves out the relays that a reload has removed since the set was made.
func (r *roster) each(region int, set places) iter.Seq[*Relay] {
	return func(yield func(*Relay) bool) {
		for relays := r.byPlace[region]; set != 0; set &= set - 1 {
			if place := bits.TrailingZeros64(uint64(set)); place < len(relays) && relays[place] != nil && !yield(relays[place]) {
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

// writeRegions names each region by one of its relays, since relays number regions differently.
func (r *roster) writeRegions(set RegionSet) []byte {
	var ids pack.Writer
	for region := range set.each {
		if relays := r.regions[region]; len(relays) > 0 {
			ids = ids.Uint32(uint32(relays[0].ID))
		}
	}
	return ids
}

func (r *roster) readRegions(ids []byte) (set RegionSet) {
	for from := pack.NewReader(ids); from.More(); {
		if relay := r.byID[cluster.RelayID(from.Uint32())]; relay != nil {
			set |= onlyRegion(relay.Region)
		}
	}
	return set
}
