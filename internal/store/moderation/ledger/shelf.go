package ledger

import (
	"cmp"
	"hash/crc32"
	"iter"
	"math/bits"
	"slices"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// A meeting's name puts its rulings on one shelf. In each region one cell of relays, the shelf's keepers, has it
// on disk. So a region that is cut off still knows every ruling, and a larger region keeps less on each relay.
const shelfCount = 64

// shelves is a set, with a bit for each.
type shelves uint64

const allShelves = ^shelves(0)

// shelfOf is the same on every release.
func shelfOf(meeting string) int { return int(crc32.ChecksumIEEE([]byte(meeting)) % shelfCount) }

func (s shelves) has(shelf int) bool { return s>>shelf&1 != 0 }

func (s shelves) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

// assign finds every shelf's keepers. A region whose relays are all leaving has those of the nearest.
func (n *Node) assign(layout *cluster.Layout, ownRegion int) {
	for _, region := range slices.Backward(layout.Nearest(ownRegion)) {
		if len(cluster.ActiveOf(layout.Regions[region].Relays)) > 0 {
			ownRegion = region
		}
	}
	n.assigned, n.regionOf = map[cluster.RelayID]shelves{}, map[cluster.RelayID]int{}
	for i, region := range layout.Regions {
		ring := slices.SortedFunc(slices.Values(cluster.ActiveOf(region.Relays)), func(a, b cluster.Relay) int { return cmp.Compare(a.ID, b.ID) })
		for _, relay := range region.Relays {
			n.regionOf[relay.ID] = i
		}
		if len(ring) == 0 {
			continue
		}
		for shelf := range shelfCount {
			cell := quorum.CellOf(layout, ring[shelf*len(ring)/shelfCount].ID)
			for _, keeper := range cell.Members() {
				n.assigned[keeper] |= 1 << shelf
			}
			if i == ownRegion {
				n.keepers[shelf] = cell
			}
		}
	}
}

// handOver gives up the shelves that this relay is not a keeper of, each when all its keepers here have shown that
// their disks have the same. Such shelves come from a changed layout, a first start, or a log that has every ruling.
func (n *Node) handOver(now mono.Time) {
	surplus := n.held &^ n.assigned[n.config.Self]
	if surplus == 0 || n.current != n.held {
		return
	}
	var unproven shelves
	for shelf := range surplus.all() {
		for _, keeper := range n.keepers[shelf].Members() {
			if !n.taken[keeper].has(shelf) {
				unproven |= 1 << shelf
				n.pullFrom(now, keeper, scope{shelves: surplus & n.assigned[keeper]}).offer = true
			}
		}
	}
	given := surplus &^ unproven
	if given == 0 {
		return
	}
	for meeting, f := range n.followed.All() {
		f.known = f.known || given.has(shelfOf(meeting))
	}
	n.held, n.current = n.held&^given, n.current&^given
	n.book.forget(func(l *line) bool { return given.has(l.shelf) && n.followed.Get(l.Meeting) == nil })
	n.rewrite()
}
