package ledger

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// Every message has its sender's date, so that a wrong clock is outvoted. Each relay of the cluster has one vote,
// however seldom it is heard. So each also compares clocks with all the others in turn (sweep.go).
//
// A message may have been delayed, so it shows only the least that its sender's clock can be. The answer to a question
// also shows the most. Between the two, the sender is taken to agree with this relay, so no delay sets right clocks apart.

const (
	// leastStep is more than a clock is slewed in a second.
	leastStep offset = 1000
	// rounding is what whole milliseconds can take off a bound.
	rounding offset = 2
)

// offset is how far a clock is ahead of this relay's monotonic one, in milliseconds.
type offset int64

func offsetOf(date Date, now mono.Time) offset {
	return offset(date) - offset(now.Sub(0).Milliseconds())
}

func (o offset) dateAt(now mono.Time) Date { return Date(max(0, int64(o)+now.Sub(0).Milliseconds())) }

// bounds are what is known of another relay's clock.
type bounds struct {
	least, most offset
	answered    bool      // or else most is a guess
	askAt       mono.Time // the earliest, out of turn
}

// clocks has the other relays' votes on the date.
type clocks struct {
	of            map[cluster.RelayID]bounds
	leasts, mosts []offset // sorted
}

func withOffset(sorted []offset, o offset) []offset {
	i, _ := slices.BinarySearch(sorted, o)
	return slices.Insert(sorted, i, o)
}

func withoutOffset(sorted []offset, o offset) []offset {
	i, _ := slices.BinarySearch(sorted, o)
	return slices.Delete(sorted, i, i+1)
}

func (c *clocks) forget(relay cluster.RelayID) {
	if old, heard := c.of[relay]; heard {
		c.leasts, c.mosts = withoutOffset(c.leasts, old.least), withoutOffset(c.mosts, old.most)
		delete(c.of, relay)
	}
}

func (c *clocks) set(relay cluster.RelayID, b bounds) {
	c.forget(relay)
	c.of[relay], c.leasts, c.mosts = b, withOffset(c.leasts, b.least), withOffset(c.mosts, b.most)
}

// hear takes a message's date. It reports whether to ask the sender, since only that tells a delay from a clock that is behind.
func (c *clocks) hear(now mono.Time, own offset, from cluster.RelayID, m *message) (ask bool) {
	if m.date == 0 {
		return false
	}
	b, least := c.of[from], offsetOf(m.date, now)
	if b.answered && least <= b.most+leastStep {
		b.least, b.most = max(b.least, least), max(b.most, least)
	} else {
		b.least, b.most, b.answered = least, least+offset(clockSlack), false
		if own > b.most { // too much for a delay
			b.most = least
		}
	}
	if m.echo > 0 && m.echo <= now {
		most := offsetOf(m.date, m.echo) + rounding
		if most < b.least { // it has been set back
			b.least = least
		}
		b.most, b.answered = min(b.most, most), true
	} else if least+leastStep < min(max(own, b.least), b.most) && now >= b.askAt {
		ask, b.askAt = true, now.Add(time.Second)
	}
	c.set(from, b)
	return ask
}

// hearDate takes the date in any message, and answers a question about this relay's.
func (n *Node) hearDate(now mono.Time, from cluster.RelayID, m *message) {
	n.table.now = now
	reply := message{kind: kindDate, echo: m.asked}
	if n.clocks.hear(now, offsetOf(n.config.Date(now), now), from, m) {
		reply.asked = now
	}
	if m.asked != 0 && m.echo == 0 {
		n.sweep.askers++
	}
	if reply.echo != 0 || reply.asked != 0 {
		n.send(from, reply)
	}
}

// Medians gives the middle two of the relays' dates, which are the same one if their number is odd.
func (n *Node) Medians(now mono.Time) (low, high Date) {
	c, own := &n.clocks, offsetOf(n.config.Date(now), now)
	nth := func(i int) Date {
		switch {
		case i < len(c.mosts) && c.mosts[i] < own:
			return c.mosts[i].dateAt(now)
		case i > 0 && c.leasts[i-1] > own:
			return c.leasts[i-1].dateAt(now)
		}
		return own.dateAt(now)
	}
	return nth(len(c.of) / 2), nth((len(c.of) + 1) / 2)
}
