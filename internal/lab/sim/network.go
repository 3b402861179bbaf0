package sim

import (
	"encoding/binary"
	"time"

	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/sys/mono"
)

// wireDelay is what even the shortest path takes.
const wireDelay = 50 * time.Microsecond

// network carries the packets between relays.
type network struct {
	*world
	conditions *shaper.Conditions
	paths      []*path // by the relays that it leads from and to
	trunks     map[[2]int]*path
	uplinks    shaper.Uplinks
	spare      []*packet
}

// path is one way between two relays of a region, or one way of a trunk.
type path struct {
	*netem.Link
	trunk int // in Scenario.Trunks, or -1
}

// packet is on its way to a host, or waits in its socket.
type packet struct {
	from, to *host
	refused  bool // it is on its way back from a closed port, so to is its sender
	wakes    bool // it comes right behind a wake-up
	data     []byte
	arrived  mono.Time
}

func newNetwork(w *world) *network {
	n := &network{
		world: w, conditions: shaper.NormalConditions(w.scenario), uplinks: shaper.Uplinks{Seed: w.scenario.Seed},
		paths: make([]*path, len(w.hosts)*len(w.hosts)), trunks: map[[2]int]*path{},
	}
	for index, trunk := range w.scenario.Trunks {
		for end, from := range trunk.Between {
			link := netem.NewLink(trunk.Shape, w.scenario.Seed, uint64(len(n.paths)+2*index+end))
			n.trunks[[2]int{from, trunk.Between[1-end]}] = &path{link, index}
		}
	}
	return n
}

// path is nil between regions that no trunk joins.
func (n *network) path(from, to *host) *path {
	pair := from.index*len(n.hosts) + to.index
	if n.paths[pair] == nil {
		n.paths[pair] = n.trunks[[2]int{from.Region, to.Region}]
		if from.Region == to.Region {
			n.paths[pair] = &path{netem.NewLink(n.conditions.LAN(n.scenario.LAN, from.index, to.index), n.scenario.Seed, uint64(pair)), -1}
		}
	}
	return n.paths[pair]
}

func (n *network) set(conditions *shaper.Conditions) {
	n.conditions = conditions
	for _, way := range n.trunks {
		way.SetShape(conditions.Trunks[way.trunk])
	}
	for pair, way := range n.paths {
		if way != nil && way.trunk < 0 {
			way.SetShape(conditions.LAN(n.scenario.LAN, pair/len(n.hosts), pair%len(n.hosts)))
		}
	}
}

// open reports whether anything gets from one relay to another.
func (n *network) open(from, to *host) bool {
	way := n.path(from, to)
	return way != nil && way.Shape().Loss < 1 && !n.conditions.Cut[[2]int{from.index, to.index}]
}

func (n *network) send(from, to *host, data []byte, wakes bool) {
	way := n.path(from, to)
	if way == nil {
		n.violate(KeepsRunning, "%s sent to %s, and no trunk joins their regions", from.Name, to.Name)
		return
	}
	// A packet ends in a tag over all of it.
	n.result.trace(binary.BigEndian.Uint64(data[len(data)-8:]) ^ uint64(n.now))
	crossing := linkaudit.Crossing{
		At: n.now, Arrives: n.now.Add(way.Shape().Delay), From: uint16(from.index), To: uint16(to.index), Outcome: linkaudit.Cut,
	}
	if n.open(from, to) {
		fate := way.Send(n.now, len(data))
		if way.trunk >= 0 {
			fate = n.uplinks.Pass(n.conditions, from.index, to.index, fate, len(data))
		}
		switch fate.Outcome {
		case netem.Lost:
			crossing.Outcome = linkaudit.Lost
		case netem.Overflowed:
			crossing.Outcome = linkaudit.Overflowed
		case netem.Delivered:
			crossing.Outcome, crossing.Arrives = linkaudit.Delivered, fate.At.Add(wireDelay)
			n.deliver(crossing.Arrives, from, to, data, wakes)
			if fate.Twice {
				n.deliver(crossing.Arrives, from, to, data, wakes)
			}
		}
	}
	crossing.Read(data)
	if h := &crossing.Header; n.Log != nil && h.First && h.Key {
		n.logf("%s>%s keyframe %d.%d %v #%d", from.Name, to.Name, h.Source.ID, h.Incarnation, h.Layer, h.Seq)
	}
	n.count(from, data, way.trunk >= 0)
	n.watch.see(&crossing, way.trunk)
}

func (n *network) deliver(at mono.Time, from, to *host, data []byte, wakes bool) {
	var p *packet
	if last := len(n.spare) - 1; last >= 0 {
		p, n.spare = n.spare[last], n.spare[:last]
	} else {
		p = new(packet)
	}
	*p = packet{from: from, to: to, wakes: wakes, data: append(p.data[:0], data...), arrived: at}
	n.agenda.Add(at, p)
}

func (p *packet) happen() {
	n, process := p.to.network, p.to.process
	switch {
	case process == nil && !p.refused && p.from.Region == p.to.Region && n.open(p.to, p.from) && !n.silent(p.to):
		p.from, p.to, p.refused, p.arrived = p.to, p.from, true, n.now.Add(n.scenario.LAN.Delay+wireDelay)
		n.agenda.Add(p.arrived, p)
	case process == nil || !process.queue(p):
		p.release()
	}
}

func (p *packet) release() { p.to.network.spare = append(p.to.network.spare, p) }
