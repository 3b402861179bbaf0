package witness

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

const (
	// A relay that stutters is out if it is stopped for most of the time and for over longStop on end, or runs for under leastRun of it.
	longStop = 400 * time.Millisecond
	leastRun = 0.1
)

// network is what the scenario and its events leave of the cluster at one instant.
type network struct {
	cast   *cast.Cast
	down   []bool        // by relay: crashed, paused, drained, or in a bad stutter
	cutOff []bool        // by relay: isolated
	silent []bool        // by relay: nothing answers for it
	lans   []netem.Shape // by relay
	splits [][]int
	trunks []netem.Shape

	// These are known once connect has been called.
	part []int  // by relay: the lowest relay that it is connected to
	size []int  // by part
	open []bool // by trunk: some relays can use it
}

func networkAt(c *cast.Cast, timeline audit.Timeline, at mono.Time) *network {
	n := &network{cast: c, down: make([]bool, len(c.Relays)), cutOff: make([]bool, len(c.Relays))}
	n.silent, n.lans = make([]bool, len(c.Relays)), slices.Repeat([]netem.Shape{c.Scenario.LAN}, len(c.Relays))
	for _, trunk := range c.Scenario.Trunks {
		n.trunks = append(n.trunks, trunk.Shape)
	}
	for number, relay := range c.Relays {
		n.down[number] = relay.Added
	}
	for _, event := range timeline.Events {
		if !event.InForce(at) || c.Scenario.BoxNamed(event.Relay) >= 0 {
			continue
		}
		switch stated := event.Stated(c.Scenario); event.Kind {
		case scenario.SetTrunk:
			n.trunks[stated.Trunk] = stated.Set.Apply(n.trunks[stated.Trunk])
		case scenario.Partition:
			n.split(event.Sides)
		case scenario.Add:
			n.down[relayNumber(c, event.Relay)] = false
		case scenario.Isolate:
			n.cutOff[relayNumber(c, event.Relay)] = true
		case scenario.Crash, scenario.Pause, scenario.Drain:
			victim := relayNumber(c, event.Relay)
			n.down[victim], n.silent[victim] = true, n.silent[victim] || stated.Silent
		case scenario.Grey:
			if victim := relayNumber(c, event.Relay); stated.Links.Has(scenario.LANLinks) {
				n.lans[victim] = stated.Set.Apply(n.lans[victim])
			}
		case scenario.Stutter:
			victim := relayNumber(c, event.Relay)
			n.down[victim] = n.down[victim] || stated.Stop > max(stated.Run, longStop) || stated.Run.Seconds() < leastRun*(stated.Stop+stated.Run).Seconds()
		default:
		}
	}
	return n
}

func relayNumber(c *cast.Cast, relay string) int {
	return slices.IndexFunc(c.Relays, func(r scenario.Relay) bool { return r.Name == relay })
}

// split notes each relay's side of a partition, from 1. A link needs both ways, so one way is as bad.
func (n *network) split(sides [][]string) {
	sideOf := make([]int, len(n.cast.Relays))
	for side, relays := range sides {
		for _, relay := range relays {
			sideOf[relayNumber(n.cast, relay)] = side + 1
		}
	}
	n.splits = append(n.splits, sideOf)
}

func (n *network) linked(a, b int) bool {
	return !n.down[a] && !n.down[b] && n.delay(a, b) < scenario.NoPath
}

// nearest is the least delay from a relay to another, whether that runs or not.
func (n *network) nearest(relay int) time.Duration {
	least := scenario.NoPath
	for step := 1; step < len(n.down) && least > 0; step++ {
		least = min(least, n.delay(relay, (relay+step)%len(n.down)))
	}
	return least
}

// delay is that of the direct way between two relays, or NoPath.
func (n *network) delay(a, b int) time.Duration {
	if n.cutOff[a] || n.cutOff[b] || n.divided(a, b) {
		return scenario.NoPath
	}
	from, to := n.cast.Relays[a].Region, n.cast.Relays[b].Region
	if from == to {
		if max(n.lans[a].Loss, n.lans[b].Loss) >= 1 {
			return scenario.NoPath
		}
		return min(n.lans[a].Delay, n.lans[b].Delay)
	}
	trunk := n.cast.Scenario.TrunkBetween(from, to)
	if trunk < 0 || n.trunks[trunk].Loss >= 1 {
		return scenario.NoPath
	}
	return n.trunks[trunk].Delay
}

func (n *network) connect() {
	n.part, n.size = slices.Repeat([]int{-1}, len(n.down)), make([]int, len(n.down))
	n.open = make([]bool, len(n.trunks))
	for a, near := range n.cast.Relays {
		for b, far := range n.cast.Relays[:a] {
			if near.Region != far.Region && n.linked(a, b) {
				n.open[n.cast.Scenario.TrunkBetween(near.Region, far.Region)] = true
			}
		}
	}
	for first := range n.part {
		if n.part[first] >= 0 {
			continue
		}
		n.part[first] = first
		for queue := []int{first}; len(queue) > 0; queue = queue[1:] {
			n.size[first]++
			for other := range n.part {
				if n.part[other] < 0 && n.linked(queue[0], other) {
					n.part[other], queue = first, append(queue, other)
				}
			}
		}
	}
}

// near reports whether one relay is connected to another, with no partition between them. One through its
// region is between it and other regions, since a trunk has one end there.
func (n *network) near(relay, to int) bool {
	region := n.cast.Relays[relay].Region
	for other, beside := range n.cast.Relays {
		if beside.Region == region && n.cast.Relays[to].Region != region && n.divided(relay, other) {
			return false
		}
	}
	return n.part[relay] == n.part[to] && !n.divided(relay, to)
}

func (n *network) divided(a, b int) bool {
	return slices.ContainsFunc(n.splits, func(side []int) bool { return side[a] != 0 && side[b] != 0 && side[a] != side[b] })
}

// homes returns the relays on which a client that was on one relay can be expected to end up. It
// stays, unless its relay is out or its region has a larger part; then it may be on any of the
// best-connected relays of its region. If that has none left, it cannot know which region is best
// off, so the relay that it really moved to is judged in the same way.
func (n *network) homes(was, moved int) []int {
	for _, relay := range []int{was, moved} {
		if relay == Nowhere {
			continue
		}
		best := n.bestBeside(relay)
		if slices.Contains(best, relay) {
			return []int{relay}
		} else if len(best) > 0 {
			return best
		}
	}
	return n.largest(func(int) bool { return true })
}

// bestBeside returns the best-connected relays of one's region.
func (n *network) bestBeside(relay int) []int {
	return n.largest(func(r int) bool { return n.cast.Relays[r].Region == n.cast.Relays[relay].Region && !n.cutOff[r] })
}

func (n *network) largest(among func(relay int) bool) []int {
	var best []int
	size := 0
	for relay, part := range n.part {
		if n.down[relay] || !among(relay) || n.size[part] < size {
			continue
		}
		if n.size[part] > size {
			best, size = nil, n.size[part]
		}
		best = append(best, relay)
	}
	return best
}

func (n *network) length(path []hop) (delay time.Duration) {
	for _, h := range path {
		delay += n.trunks[h.trunk].Delay
	}
	return delay
}

// joins reports whether there is a path, however thin.
func (n *network) joins(senders, attendees []int) bool {
	for _, from := range senders {
		for _, to := range attendees {
			if n.part[from] != n.part[to] {
				return false
			}
		}
	}
	return len(senders) > 0 && len(attendees) > 0
}

// hop is one way of a trunk.
type hop struct{ trunk, from int }

// route returns the least-delay path between two regions, last hop first.
func (n *network) route(from, to int) []hop {
	return n.routeOver(from, to, func(hop) bool { return true })
}

func (n *network) routeOver(from, to int, usable func(hop) bool) []hop {
	regions := len(n.cast.Scenario.Regions)
	delay, via := slices.Repeat([]time.Duration{scenario.NoPath}, regions), make([]hop, regions)
	delay[from] = 0
	for range regions {
		for index, trunk := range n.cast.Scenario.Trunks {
			for end, near := range trunk.Between {
				far, shape := trunk.Between[1-end], n.trunks[index]
				if through := delay[near] + shape.Delay + 1; n.open[index] && through < delay[far] && usable(hop{index, near}) {
					delay[far], via[far] = through, hop{index, near}
				}
			}
		}
	}
	var path []hop
	for ; to != from && delay[to] < scenario.NoPath; to = via[to].from {
		path = append(path, via[to])
	}
	return path
}
