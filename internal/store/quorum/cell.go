package quorum

import (
	"math"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
)

const (
	// minCell is the least that keeps a majority through a crash.
	minCell = 3
	// MaxCell keeps a majority through two.
	MaxCell = 5
)

// Cell is the set of relays that store one record. It lists its members, so it keeps its meaning
// when the cluster changes.
type Cell struct {
	Membership uint32 // the epoch of the layout that it was drawn from, or see outage.go
	size       uint8
	members    [MaxCell]cluster.RelayID
}

// CellOf returns the cell for records that home creates: home and active relays of its region, spread over
// its zones, filled up to three from the nearest regions. It is empty if home is not in the layout.
func CellOf(layout *cluster.Layout, home cluster.RelayID) Cell {
	cell := Cell{Membership: layout.Epoch}
	own := slices.IndexFunc(layout.Regions, func(region cluster.Region) bool {
		return slices.ContainsFunc(region.Relays, func(relay cluster.Relay) bool { return relay.ID == home })
	})
	if own < 0 {
		return cell
	}
	cell.fill(cluster.Spread(cluster.ActiveOf(layout.Regions[own].Relays, home), home), MaxCell)
	if cell.size < minCell {
		for _, region := range layout.Nearest(own)[1:] {
			cell.fill(cluster.Spread(cluster.ActiveOf(layout.Regions[region].Relays), home), minCell)
		}
	}
	return cell
}

// fill adds the first of some relays, up to size.
func (c *Cell) fill(relays []cluster.Relay, size uint8) {
	for _, relay := range relays {
		if c.size < size {
			c.add(relay.ID)
		}
	}
}

// add reports false if the relay is a member already.
func (c *Cell) add(relay cluster.RelayID) bool {
	if c.has(relay) {
		return false
	}
	c.members[c.size] = relay
	c.size++
	return true
}

// Members lists the cell's relays.
func (c *Cell) Members() []cluster.RelayID { return c.members[:c.size] }

func (c *Cell) has(relay cluster.RelayID) bool { return slices.Contains(c.Members(), relay) }

func (c *Cell) count(test func(cluster.RelayID) bool) (count int) {
	for _, member := range c.Members() {
		if test(member) {
			count++
		}
	}
	return count
}

// outlastsAZone reports whether the cell keeps a majority without any one zone.
func (c *Cell) outlastsAZone(layout *cluster.Layout) bool {
	inZone := map[cluster.Relay]int{}
	for _, member := range c.Members() {
		relay, _ := layout.Find(member)
		zone := cluster.Relay{Region: relay.Region, Zone: relay.Zone}
		inZone[zone]++
		if relay.Zone == "" || inZone[zone] >= c.Witnesses() {
			return false
		}
	}
	return true
}

func (c *Cell) majority() int { return int(c.size)/2 + 1 }

// readers is how few members can answer a resume. See readAlone.
func (c *Cell) readers() int {
	if c.size == 2 {
		return 1
	}
	return c.majority()
}

// Witnesses is how many members it takes to include one of every majority.
func (c *Cell) Witnesses() int { return int(c.size) - c.majority() + 1 }

// mergeSources is how many others a restarted member must hear out: enough to include one more
// member of every majority that it was part of.
func (c *Cell) mergeSources() int { return min(c.Witnesses(), int(c.size)-1) }

// Append appends c to w.
func (c *Cell) Append(w pack.Writer) pack.Writer {
	w = w.Uint(uint64(c.Membership)).Byte(c.size)
	for _, member := range c.Members() {
		w = w.Uint32(uint32(member))
	}
	return w
}

// ReadCell reads what Append wrote.
func ReadCell(r *pack.Reader) Cell {
	cell := Cell{Membership: uint32(r.UintUpTo(math.MaxUint32))}
	for range r.UintUpTo(MaxCell) {
		if !cell.add(cluster.RelayID(r.Uint32())) {
			r.Fail()
		}
	}
	if cell.size == 0 {
		r.Fail()
	}
	return cell
}
