// Package cluster describes which relays, regions and trunks exist. It is plain data, read from
// the cluster file by package config.
package cluster

import (
	"hash/crc32"
	"hash/fnv"
	"slices"
	"time"

	"trunkline/internal/base/units"
)

// RelayID is a hash of a relay's name, so it stays the same when the cluster changes.
type RelayID uint32

// IDOf returns the id of the relay with this name. It is never zero.
func IDOf(name string) RelayID {
	hash := fnv.New32a()
	hash.Write([]byte(name))
	return RelayID(max(1, hash.Sum32()))
}

// Relay is one member of the cluster.
type Relay struct {
	ID     RelayID
	Name   string
	Region int // index in Layout.Regions
	// Zone names the relays of its region that may fail together. It is empty if the file names none.
	Zone  string
	Stage Stage
}

// Region is a set of relays that reach each other cheaply.
type Region struct {
	Name   string
	Relays []Relay
	// Terminal says that it carries nothing from one trunk to another.
	Terminal bool
	// Tiebreaker says that it is there to vote. It takes no clients, and its trunks are the last resort.
	Tiebreaker bool
}

// Trunk joins two regions, given by their index in Layout.Regions.
type Trunk struct {
	Between [2]int
	// Delay is the operator's figure for one way, or zero. It only orders regions by nearness,
	// for session cells and failover lists; routes use measured delay.
	Delay time.Duration
	// Cap is the most that relays send on it each way, or zero.
	Cap units.Rate
	// Cost is added to its delay when routes are chosen.
	Cost time.Duration
	// DSCP marks its packets.
	DSCP uint8
}

// NoticeWithin is how long a running relay may take to see a partition, and so to know that it is out of touch.
const NoticeWithin = 2 * time.Second

// Layout is a whole cluster. It is not changed once built.
type Layout struct {
	// Epoch rises whenever the operator changes the membership.
	Epoch   uint32
	Regions []Region
	Trunks  []Trunk
	// Roster rises whenever a relay joins or leaves by itself. It is zero while the layout is the file's.
	Roster uint64
	// Departed has the relays that have lately handed their sessions on, each with the boot that did. They may be back.
	Departed map[RelayID]uint32
	// Unadmitted says that the relay which has this layout has left, and the others have yet to take it back.
	Unadmitted bool
}

// Relays returns every relay, region by region.
func (l *Layout) Relays() []Relay {
	var relays []Relay
	for _, region := range l.Regions {
		relays = append(relays, region.Relays...)
	}
	return relays
}

// members names each relay and each trunk.
func (l *Layout) members() (names []string) {
	for _, relay := range l.Relays() {
		names = append(names, relay.Name+" in "+l.Regions[relay.Region].Name)
	}
	for _, trunk := range l.Trunks {
		names = append(names, l.TrunkName(trunk))
	}
	return names
}

// TrunkName is the same whichever end comes first.
func (l *Layout) TrunkName(trunk Trunk) string {
	a, b := l.Regions[trunk.Between[0]].Name, l.Regions[trunk.Between[1]].Name
	return min(a, b) + " to " + max(a, b)
}

// Digest is the same for layouts with the same epoch, relays, regions and trunks, in whatever order.
func (l *Layout) Digest() uint32 {
	digest := l.Epoch
	for _, name := range l.members() {
		digest += crc32.ChecksumIEEE([]byte(name))
	}
	return digest
}

// Covers reports whether it has every relay and trunk of another.
func (l *Layout) Covers(other *Layout) bool {
	own := l.members()
	return !slices.ContainsFunc(other.members(), func(name string) bool { return !slices.Contains(own, name) })
}

// Find returns the relay with this id, if there is one.
func (l *Layout) Find(id RelayID) (Relay, bool) {
	for _, region := range l.Regions {
		if i := slices.IndexFunc(region.Relays, func(relay Relay) bool { return relay.ID == id }); i >= 0 {
			return region.Relays[i], true
		}
	}
	return Relay{}, false
}

// Nearest returns the regions that trunks connect to from, nearest first, starting with from itself.
func (l *Layout) Nearest(from int) []int {
	distance := map[int]time.Duration{from: 0}
	for range l.Regions {
		for _, trunk := range l.Trunks {
			for end, near := range trunk.Between {
				far := trunk.Between[1-end]
				base, reached := distance[near]
				via := base + max(trunk.Delay, time.Millisecond)
				if known, ok := distance[far]; reached && (!ok || via < known) {
					distance[far] = via
				}
			}
		}
	}
	var order []int
	for region := range l.Regions {
		if _, ok := distance[region]; ok {
			order = append(order, region)
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return int(distance[a] - distance[b]) })
	return order
}

// Adjacent reports whether two regions are the same, or the ends of a trunk. Only then can their relays have a link.
func (l *Layout) Adjacent(a, b int) bool {
	return a == b || slices.ContainsFunc(l.Trunks, func(t Trunk) bool { return t.Between == [2]int{a, b} || t.Between == [2]int{b, a} })
}

// Bypassed reports whether the ends of the trunk with this index are joined without it.
func (l *Layout) Bypassed(trunk int) bool {
	rest := Layout{Regions: l.Regions, Trunks: slices.Delete(slices.Clone(l.Trunks), trunk, trunk+1)}
	ends := l.Trunks[trunk].Between
	return slices.Contains(rest.Nearest(ends[0]), ends[1])
}

// Marks has the DSCP of what one relay sends to each across a trunk.
func (l *Layout) Marks(from RelayID) map[RelayID]uint8 {
	self, _ := l.Find(from)
	marks := map[RelayID]uint8{}
	for _, trunk := range l.Trunks {
		if end := slices.Index(trunk.Between[:], self.Region); end >= 0 {
			for _, far := range l.Regions[trunk.Between[1-end]].Relays {
				marks[far.ID] = trunk.DSCP
			}
		}
	}
	return marks
}

// Key is a cluster key. Links, entry tokens and resume tokens each derive their own keys from it.
type Key [32]byte
