package ledger

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// After its start or a step of its clock, a relay sweeps: it compares clocks with every other. A region's relays that
// sweep together share one pace, so a trunk's load does not grow with their number.

// sweepPace is how many relays of other regions a region asks each second.
const sweepPace = 128

// sweep is how far a relay has come.
type sweep struct {
	far    []cluster.RelayID // still to ask, in a random order, so that the first answers are a fair sample
	own    offset            // when it last asked
	began  bool
	idle   int // how many it has asked since the sweep ended
	askers int // how often it has been asked meanwhile
}

// planSweep lists whom to ask. After a change of the layout, those are the relays that it has not heard.
func (n *Node) planSweep() {
	far := slices.DeleteFunc(slices.Clone(n.others[len(n.near):]), func(relay cluster.RelayID) bool {
		_, heard := n.clocks.of[relay]
		return heard && n.sweep.began
	})
	n.config.Random.Shuffle(len(far), func(i, j int) { far[i], far[j] = far[j], far[i] })
	n.sweep.far = far
}

// compareClocks is called once a second.
func (n *Node) compareClocks(now mono.Time) {
	s, own := &n.sweep, offsetOf(n.config.Date(now), now)
	if max(own-s.own, s.own-own) > leastStep {
		*s = sweep{}
	}
	s.own = own
	if !n.caughtUp() || len(n.others) == 0 {
		return
	}
	region := len(n.near) + 1
	sweepers := min(1+s.askers, region)
	var due []cluster.RelayID
	if !s.began {
		n.planSweep()
		s.began, sweepers, due = true, region, n.near
		if len(s.far) <= sweepPace { // a small cluster is done at once
			sweepers = 1
		}
	}
	// A whole region's clocks may be wrong, so it hurries until it has enough votes to outvote them.
	count := max(sweepPace/sweepers, min(region/2, 2*region-len(n.clocks.of)))
	count = min(count, len(s.far))
	due, s.far = slices.Concat(due, s.far[:count]), s.far[count:]
	if len(due) == 0 && n.config.Random.IntN(region) < farGossips { // so that a larger region loads its trunks no more
		// Each begins elsewhere, or all would ask one relay at once, which would take them for sweepers.
		due, s.idle = n.others[(n.behind+s.idle)%len(n.others):][:1], s.idle+1
	}
	for _, relay := range append(slices.Clip(due), n.doubtedOlder()...) {
		n.send(relay, message{kind: kindDate, asked: now})
	}
}
