package mesh

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// pathDelay lets the adverts of one event arrive before paths are found again.
const pathDelay = 20 * time.Millisecond

// router finds the way to each relay.
type router struct {
	*view
	routes routes
	routed pack.Writer // the last datagram, for its room
}

// routes leads each relay along the least cost to every other. Following it from all relays to a
// source's home gives that source's tree, unless a trunk bars the source: see Tree.
type routes struct {
	due   mono.Time
	first [wire.MaxRelaysPerRegion]*Relay // inside the region: the first relay on the way to each place
	local [wire.MaxRelaysPerRegion]*Peer
	exits [wire.MaxRegions]*Peer // the first link on the way to each trunk, by its far region
	paths atlas
	ifAll atlas  // the paths if all regions carried transit, or none if they do
	stops []stop // the adverts that paths were found from
	bars  []Lot  // all that they name, in order
	lossy bool   // some trunk is
	trees map[treeKey]*Tree
}

// atlas is the paths to each region.
type atlas [wire.MaxRegions][]path

// path leads to one part of another region. A region's nearest part is first.
type path struct {
	part  places
	exit  int // the far region of the first trunk
	delay time.Duration
	// roundTrip is an upper bound: it has the whole seconds that delay leaves out, which may be a flap's cost or a lag.
	roundTrip time.Duration
	// trouble is that of the first trunk on it that has any, where the search has asked.
	trouble *inspect.Avoided
}

func (r *routes) reconsider(now mono.Time) { r.due = min(r.due, now.Add(pathDelay)) }

// NextHop returns the link that leads towards a relay. It is nil for this relay, for one that
// cannot be reached, and at a trunk's next gateway until it has made its offer.
func (rt *router) NextHop(to *Relay) *Peer { return rt.nextHop(&rt.routes.paths, to) }

func (rt *router) nextHop(paths *atlas, to *Relay) *Peer {
	if to == nil || to.gone {
		return nil
	}
	var next *Peer
	if to.Region == rt.self.Region {
		next = rt.routes.local[to.Place]
	} else if path := paths.to(to); path != nil {
		next = rt.routes.exits[path.exit]
	}
	if next == nil || !next.known || next.mine.retired {
		return nil
	}
	return next
}

// LeadsTo reports whether peer is the next hop to some part of another region.
func (rt *router) LeadsTo(peer *Peer, region int) bool {
	return slices.ContainsFunc(rt.routes.paths[region], func(p path) bool { return rt.routes.exits[p.exit] == peer })
}

// Reachable reports whether there is a path to a relay.
func (rt *router) Reachable(relay *Relay) bool {
	if relay.Region == rt.self.Region {
		return rt.part.has(relay) && !relay.gone
	}
	return rt.pathTo(relay) != nil
}

// Delay is about how long a packet from a relay takes, or zero inside the region and with no path.
func (rt *router) Delay(from *Relay) time.Duration {
	if path := rt.pathTo(from); path != nil {
		return path.delay
	}
	return 0
}

// Farthest is at least the longest round trip to a relay in reach.
func (rt *router) Farthest() (roundTrip time.Duration) {
	for _, paths := range rt.routes.paths {
		for _, path := range paths {
			roundTrip = max(roundTrip, path.roundTrip)
		}
	}
	return roundTrip
}

// Hears reports whether a and b are other relays of this region, and a says that it has a link to b.
func (v *view) Hears(a, b *Relay) bool {
	return a.report != nil && b.Region == a.Region && a.report.status.hears.has(b)
}

// HearsItsPart reports whether this relay has a link of its own to each that it reaches in its region.
func (h *health) HearsItsPart() bool { return h.part&^h.ownStatus().hears == h.self.only() }

func (rt *router) pathTo(relay *Relay) *path { return rt.routes.paths.to(relay) }

func (a *atlas) to(relay *Relay) *path {
	paths := a[relay.Region]
	for i := range paths {
		if paths[i].part.has(relay) && !relay.gone {
			return &paths[i]
		}
	}
	return nil
}

// findPart walks the region breadth first, over links that both ends report.
func (m *Mesh) findPart(now mono.Time) {
	clear(m.routes.first[:])
	part := m.self.only()
	for queue := []*Relay{m.self}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		for to := range m.roster.each(m.self.Region, m.health.statusOf(from).hears&^part) {
			if m.Hears(to, from) {
				part, queue = part|to.only(), append(queue, to)
				m.routes.first[to.Place] = cmp.Or(m.routes.first[from.Place], to)
			}
		}
	}
	if part == m.part {
		return
	}
	for gone := range m.roster.each(m.self.Region, m.part&^part) {
		m.doubt(gone)
	}
	for _, t := range m.trunks {
		t.reached = 0
		if part&^m.part != 0 {
			t.noteGrowth(now)
		}
	}
	m.part, m.partSince, m.changed, m.outrankedUntil = part, now, true, 0
	m.routes.reconsider(now)
}

func (rt *router) findHops() {
	for place, first := range rt.routes.first {
		rt.routes.local[place] = nil
		if first != nil {
			rt.routes.local[place] = rt.peerOf(first)
		}
	}
	// A trunk that only others have in their files is found by its advert.
	clear(rt.routes.exits[:])
	for near := range rt.roster.each(rt.self.Region, rt.part) {
		if record := rt.records.Get(recordKey{kindAdvert, near}); record != nil {
			for _, end := range record.advert.ends {
				rt.routes.exits[end.far.Region] = rt.routes.local[near.Place]
			}
		}
	}
	for _, t := range rt.trunks {
		near := t.gateway
		if best := t.best(); near == nil && best != nil { // demand and tickets go to the next gateway at once
			near = best.near
		}
		switch near {
		case nil:
			rt.routes.exits[t.far] = nil
		case rt.self:
			rt.routes.exits[t.far] = t.chosen
		default:
			rt.routes.exits[t.far] = rt.routes.local[near.Place]
		}
	}
}

// findWays gives each region and relay to the link that leads there.
func (rt *router) findWays() {
	clear(rt.routes.trees)
	ways := rt.waysOf(&rt.routes.paths)
	for _, peer := range rt.peers {
		peer.Ways = Tickets{Regions: ways[peer]}
	}
	for place, peer := range rt.routes.local {
		if peer != nil {
			peer.Ways.Relays |= 1 << place
		}
	}
}

// waysOf returns the regions that each link leads to. Of a split region, the greatest part counts.
func (rt *router) waysOf(all *atlas) map[*Peer]RegionSet {
	ways := map[*Peer]RegionSet{}
	for region, paths := range all {
		if len(paths) == 0 {
			continue
		}
		exit := slices.MaxFunc(paths, func(a, b path) int { return cmp.Compare(a.part.count(), b.part.count()) }).exit
		ways[rt.routes.exits[exit]] |= onlyRegion(region)
	}
	return ways
}
