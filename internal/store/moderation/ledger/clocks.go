package ledger

import (
	"slices"

	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

// Every message has its sender's date, so that a wrong clock is outvoted. Each relay of the cluster has one vote,
// however seldom it is heard. So each also compares clocks with all the others in turn.

const (
	// quickTurns is how many relays it asks each second after its start or a step of its clock, until it has asked all.
	quickTurns = 128
	// leastStep is more than a clock is slewed in a second.
	leastStep offset = 1000
)

// offset is how far a clock is ahead of this relay's monotonic one, in milliseconds.
type offset int64

func offsetOf(date Date, now mono.Time) offset {
	return offset(date) - offset(now.Sub(0).Milliseconds())
}

func (o offset) dateAt(now mono.Time) Date { return Date(max(0, int64(o)+now.Sub(0).Milliseconds())) }

// clocks has the other relays' votes on the date.
type clocks struct {
	of     map[cluster.RelayID]offset
	sorted []offset
	own    offset // when it last asked
	turn   int    // how many it has asked since that stepped
}

func (c *clocks) forget(relay cluster.RelayID) {
	if old, heard := c.of[relay]; heard {
		i, _ := slices.BinarySearch(c.sorted, old)
		c.sorted = slices.Delete(c.sorted, i, i+1)
		delete(c.of, relay)
	}
}

func (c *clocks) hear(now mono.Time, from cluster.RelayID, date Date) {
	if date == 0 {
		return
	}
	c.forget(from)
	c.of[from] = offsetOf(date, now)
	i, _ := slices.BinarySearch(c.sorted, c.of[from])
	c.sorted = slices.Insert(c.sorted, i, c.of[from])
}

// Medians gives the middle two of the relays' dates, which are the same one if their number is odd.
func (n *Node) Medians(now mono.Time) (low, high Date) {
	own, others := offsetOf(n.config.Date(now), now), n.clocks.sorted
	place, _ := slices.BinarySearch(others, own)
	nth := func(i int) Date {
		switch {
		case i < place:
			return others[i].dateAt(now)
		case i > place:
			return others[i-1].dateAt(now)
		}
		return own.dateAt(now)
	}
	return nth(len(others) / 2), nth((len(others) + 1) / 2)
}

// compareClocks is called once a second.
func (n *Node) compareClocks(now mono.Time) {
	c, own := &n.clocks, offsetOf(n.config.Date(now), now)
	if max(own-c.own, c.own-own) > leastStep {
		c.turn = 0
	}
	c.own = own
	if !n.caughtUp() || len(n.others) == 0 {
		return
	}
	count := min(quickTurns, len(n.others)-c.turn)
	if count <= 0 && n.config.Random.IntN(len(n.near)+1) < farGossips { // so that a larger region loads its trunks no more
		count = 1
	}
	for range count {
		n.send(n.others[c.turn%len(n.others)], message{kind: kindAskDate})
		c.turn++
	}
}
