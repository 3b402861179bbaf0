package witness

import (
	"slices"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// trunkRoom is how much more than its base layers a trunk must carry to have capacity left for
// them all: the overhead that a run is allowed, and a margin for the estimate.
const trunkRoom = 1.25 * 1.2

// network is what the scenario and its events leave of the cluster at one instant.
type network struct {
	cast   *cast.Cast
	down   []bool // by relay: crashed, paused or drained
	cutOff []bool // by relay: isolated
	splits [][]int
	trunks []netem.Shape
	part   []int // by relay: the lowest relay that it is connected to
	size   []int // by part
}

func networkAt(c *cast.Cast, timeline audit.Timeline, at mono.Time) *network {
	n := &network{cast: c, down: make([]bool, len(c.Relays)), cutOff: make([]bool, len(c.Relays))}
	for _, trunk := range c.Scenario.Trunks {
		n.trunks = append(n.trunks, trunk.Shape)
	}
	for _, event := range timeline.Events {
		if !event.InForce(at) {
			continue
		}
		switch stated := event.Stated(c.Scenario); event.Kind {
		case scenario.SetTrunk:
			n.trunks[stated.Trunk] = stated.Set.Apply(n.trunks[stated.Trunk])
		case scenario.Partition:
			n.split(event.Sides)
		case scenario.Isolate:
			n.cutOff[n.number(event.Relay)] = true
		default:
			n.down[n.number(event.Relay)] = true
		}
	}
	n.connect()
	return n
}

func (n *network) number(relay string) int {
	return slices.IndexFunc(n.cast.Relays, func(r scenario.Relay) bool { return r.Name == relay })
}

// split notes each relay's side of a partition, from 1. A link needs both ways, so one way is as bad.
func (n *network) split(sides [][]string) {
	sideOf := make([]int, len(n.cast.Relays))
	for side, relays := range sides {
		for _, relay := range relays {
			sideOf[n.number(relay)] = side + 1
		}
	}
	n.splits = append(n.splits, sideOf)
}

func (n *network) linked(a, b int) bool {
	if n.down[a] || n.down[b] || n.cutOff[a] || n.cutOff[b] {
		return false
	}
	for _, side := range n.splits {
		if side[a] != 0 && side[b] != 0 && side[a] != side[b] {
			return false
		}
	}
	from, to := n.cast.Relays[a].Region, n.cast.Relays[b].Region
	if from == to {
		return true
	}
	trunk := n.cast.Scenario.TrunkBetween(from, to)
	return trunk >= 0 && n.trunks[trunk].Loss < 1
}

func (n *network) connect() {
	n.part, n.size = slices.Repeat([]int{-1}, len(n.down)), make([]int, len(n.down))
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

// anyUp reports whether a client has some relay in reach.
func (n *network) anyUp() bool { return slices.Contains(n.down, false) }

// whole reports whether at most one relay is out, and all the others are connected.
func (n *network) whole() bool { return slices.Max(n.size) >= len(n.size)-1 }

// homes returns the relays on which a client that was on one relay can be expected to end up. It
// stays, unless its relay is out or its region has a larger part; then it may be on any of the
// best-connected relays of its region. If that has none left, it cannot know which region is best
// off, so the relay that it really moved to is judged in the same way.
func (n *network) homes(was, moved int) []int {
	for _, relay := range []int{was, moved} {
		if relay == Nowhere {
			continue
		}
		best := n.largest(func(r int) bool { return n.cast.Relays[r].Region == n.cast.Relays[relay].Region && !n.cutOff[r] })
		if slices.Contains(best, relay) {
			return []int{relay}
		} else if len(best) > 0 {
			return best
		}
	}
	return n.largest(func(int) bool { return true })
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

// serves reports whether a path with capacity for base layers is left between all of these relays.
func (n *network) serves(senders, attendees []int) bool {
	if !n.joins(senders, attendees) {
		return false
	}
	path := n.route(n.cast.Relays[senders[0]].Region, n.cast.Relays[attendees[0]].Region)
	return !slices.ContainsFunc(path, func(h hop) bool {
		capacity := n.trunks[h.trunk].Capacity
		return capacity != 0 && capacity < n.baseLoad(h).Times(trunkRoom)
	})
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
	regions := len(n.cast.Scenario.Regions)
	delay, via := slices.Repeat([]time.Duration{scenario.NoPath}, regions), make([]hop, regions)
	delay[from] = 0
	for range regions {
		for index, trunk := range n.cast.Scenario.Trunks {
			for end, near := range trunk.Between {
				far, shape := trunk.Between[1-end], n.trunks[index]
				if through := delay[near] + shape.Delay + 1; shape.Loss < 1 && through < delay[far] {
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

// baseLoad is the rate of the base layers whose way to their meetings' attendees includes a hop.
// A meeting with sound adds one voice, which goes ahead of them.
func (n *network) baseLoad(h hop) units.Rate {
	var load units.Rate
	for _, meeting := range n.cast.Meetings {
		var voice units.Rate
		for from, senders := range meeting.Senders {
			for to, attendees := range meeting.Attendees {
				if senders > 0 && attendees > 0 && slices.Contains(n.route(from, to), h) {
					load += units.Rate(senders) * meeting.Media.Layers[0]
					voice = meeting.Audio.Rate
					break
				}
			}
		}
		load += voice
	}
	return load
}
