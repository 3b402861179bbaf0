package activity

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// A relay that is listed and has yet to start is on no side of a cut. One that starts cannot tell those from relays that are
// cut off. So it presumes that all have run, until a relay in reach has known the cluster without them, and has never met them.

const (
	askUnmetEvery = time.Second
	// idsPerDatagram keeps one within its size.
	idsPerDatagram = 256
)

// census says which relays count.
type census struct {
	counts    map[cluster.RelayID]bool
	presumed  []cluster.RelayID // count, and have not been in reach
	askAt     mono.Time
	reachedAt map[cluster.RelayID]uint64
}

func (c *census) sideOf(layout *cluster.Layout, reachable []cluster.Relay) side {
	c.meet(layout, reachable)
	here := cluster.CountMembers(reachable)
	return side{here, len(c.members(layout)) - here}
}

func (c *census) members(layout *cluster.Layout) []cluster.Relay {
	return slices.DeleteFunc(slices.Clone(layout.Relays()), func(relay cluster.Relay) bool { return !c.counts[relay.ID] || relay.Stage >= cluster.Left })
}

func (c *census) meet(layout *cluster.Layout, reachable []cluster.Relay) {
	if c.counts == nil {
		c.counts, c.reachedAt = map[cluster.RelayID]bool{}, map[cluster.RelayID]uint64{}
		for _, relay := range layout.Relays() {
			c.counts[relay.ID], c.presumed = true, append(c.presumed, relay.ID)
		}
	}
	for _, relay := range reachable {
		c.counts[relay.ID] = true
		c.presumed = slices.DeleteFunc(c.presumed, func(id cluster.RelayID) bool { return id == relay.ID })
	}
}

// lastParting notes who is in reach at a date, and returns the last on which any of the others was.
func (c *census) lastParting(date uint64, reachable []cluster.Relay) (last uint64) {
	for _, relay := range reachable {
		c.reachedAt[relay.ID] = date
	}
	for _, at := range c.reachedAt {
		if at != date {
			last = max(last, at)
		}
	}
	return last
}

func (n *Node) askUnmet(reachable []cluster.Relay) {
	if n.now < n.census.askAt {
		return
	}
	n.census.askAt = n.now.Add(askUnmetEvery)
	for ids := range slices.Chunk(n.census.presumed, idsPerDatagram) {
		question := pack.Writer{kindAskUnmet}
		for _, id := range ids {
			question = question.Uint32(uint32(id))
		}
		for _, relay := range reachable {
			if relay.ID != n.config.Self {
				n.config.Send(relay.ID, question)
			}
		}
	}
}

func (n *Node) receiveAskUnmet(from cluster.RelayID, fields *pack.Reader) {
	c, unmet, met := &n.census, pack.Writer{kindUnmet}, pack.Writer{kindMet}
	for c.counts != nil && fields.More() {
		if id := fields.Uint32(); !c.counts[cluster.RelayID(id)] {
			unmet = unmet.Uint32(id)
		} else if !slices.Contains(c.presumed, cluster.RelayID(id)) {
			met = met.Uint32(id)
		}
	}
	for _, answer := range []pack.Writer{unmet, met} {
		if len(answer) > 1 {
			n.config.Send(from, answer)
		}
	}
}

// settle takes another relay's word on some that are presumed.
func (c *census) settle(ids *pack.Reader, haveRun bool) {
	for ids.More() {
		id := cluster.RelayID(ids.Uint32())
		if i := slices.Index(c.presumed, id); i >= 0 {
			c.counts[id], c.presumed = haveRun, slices.Delete(c.presumed, i, i+1)
		}
	}
}

// Share is how much of the cluster a relay reaches.
type Share uint8

// Of two halves, the greater has the relay with the first name. So one side of a cut at most has the GreaterShare.
const (
	UnderHalf Share = iota
	LesserHalf
	GreaterShare
)

// ShareWithout is what is left without some relays. It counts only those that are known to have run.
func (n *Node) ShareWithout(unreached []string) Share {
	layout, reachable, _ := n.config.Reach()
	if layout == nil {
		return UnderHalf
	}
	n.census.meet(layout, reachable)
	var s side
	var names []string
	for _, relay := range n.census.members(layout) {
		if slices.Contains(n.census.presumed, relay.ID) {
			continue
		}
		names = append(names, relay.Name)
		if slices.Contains(unreached, relay.Name) {
			s.away++
		} else {
			s.here++
		}
	}
	switch {
	case s.outnumbered():
		return UnderHalf
	case !s.prevails() && slices.Contains(unreached, slices.Min(names)):
		return LesserHalf
	}
	return GreaterShare
}
