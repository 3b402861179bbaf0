package ledger

import (
	"cmp"
	"hash/crc32"
	"iter"
	"math/bits"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// A meeting's name puts its rulings on one partition. In each region one cell of relays, the partition's replicas, has it
// on disk. So a region that is cut off still knows every ruling, and a larger region keeps less on each relay.
const partitionCount = 64

// partitions is a set, with a bit for each.
type partitions uint64

const allPartitions = ^partitions(0)

// partitionOf is the same on every release.
func partitionOf(meeting string) int {
	return int(crc32.ChecksumIEEE([]byte(meeting)) % partitionCount)
}

func (s partitions) has(partition int) bool { return s>>partition&1 != 0 }

func (s partitions) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

// assign finds every partition's replicas. A region whose relays are all leaving has those of the nearest.
func (n *Node) assign(layout *cluster.Layout, ownRegion int) {
	for _, region := range slices.Backward(layout.Nearest(ownRegion)) {
		if len(cluster.ActiveOf(layout.Regions[region].Relays)) > 0 {
			ownRegion = region
		}
	}
	n.assigned, n.regionOf = map[cluster.RelayID]partitions{}, map[cluster.RelayID]int{}
	for i, region := range layout.Regions {
		ring := slices.SortedFunc(slices.Values(cluster.ActiveOf(region.Relays)), func(a, b cluster.Relay) int { return cmp.Compare(a.ID, b.ID) })
		for _, relay := range region.Relays {
			n.regionOf[relay.ID] = i
		}
		if len(ring) == 0 {
			continue
		}
		for partition := range partitionCount {
			cell := quorum.CellOf(layout, ring[partition*len(ring)/partitionCount].ID)
			for _, replica := range cell.Members() {
				n.assigned[replica] |= 1 << partition
			}
			if i == ownRegion {
				n.replicas[partition] = cell
			}
		}
	}
}

// handOver gives up the partitions that this relay is not a replica of, each when all its replicas here have shown that
// their disks have the same. Such partitions come from a changed layout, a first start, or a log that has every ruling.
func (n *Node) handOver(now mono.Time) {
	surplus := n.held &^ n.assigned[n.config.Self]
	if surplus == 0 || n.keepsAll || n.current != n.held {
		return
	}
	var unproven partitions
	for partition := range surplus.all() {
		for _, replica := range n.replicas[partition].Members() {
			if !n.taken[replica].has(partition) {
				unproven |= 1 << partition
				n.pullFrom(now, replica, scope{partitions: surplus & n.assigned[replica]}).offer = true
			}
		}
	}
	given := surplus &^ unproven
	if given == 0 {
		return
	}
	for meeting, f := range n.followed.All() {
		f.known = f.known || given.has(partitionOf(meeting))
	}
	n.held, n.current = n.held&^given, n.current&^given
	if !n.leaving { // whose disk may be backed up, and be all that is left one day
		n.table.forget(func(l *line) bool { return given.has(l.partition) && n.followed.Get(l.Meeting) == nil })
	}
	n.rewrite()
}
