package mesh

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/backbone/wire"
	"trunkline/internal/sys/mono"
)

// pathDelay lets the adverts of one event arrive before paths are found again.
const pathDelay = 20 * time.Millisecond

// routes leads each relay along the least delay to every other. Following it from all relays to a
// source's home gives that source's tree.
type routes struct {
	due   mono.Time
	first [wire.MaxRelaysPerRegion]*Relay // inside the region: the first relay on the way to each place
	local [wire.MaxRelaysPerRegion]*Peer
	exits [wire.MaxRegions]*Peer // the first link on the way to each trunk, by its far region
	paths [wire.MaxRegions][]path
}

// path leads to one part of another region. A region's nearest part is first.
type path struct {
	part  places
	exit  int // the far region of the first trunk
	delay time.Duration
}

func (r *routes) reconsider(now mono.Time) { r.due = min(r.due, now.Add(pathDelay)) }

// NextHop returns the link that leads towards a relay. It is nil for this relay, for one that
// cannot be reached, and while a trunk on the way changes hands.
func (m *Mesh) NextHop(to *Relay) *Peer {
	if to == nil || to.gone {
		return nil
	}
	var next *Peer
	if to.Region == m.self.Region {
		next = m.routes.local[to.Place]
	} else if path := m.pathTo(to); path != nil {
		next = m.routes.exits[path.exit]
	}
	if next == nil || !next.carrying {
		return nil
	}
	return next
}

// LeadsTo reports whether peer is the next hop to some part of another region.
func (m *Mesh) LeadsTo(peer *Peer, region int) bool {
	return slices.ContainsFunc(m.routes.paths[region], func(p path) bool { return m.routes.exits[p.exit] == peer })
}

// Reachable reports whether there is a path to a relay.
func (m *Mesh) Reachable(relay *Relay) bool {
	if relay.Region == m.self.Region {
		return m.part.has(relay) && !relay.gone
	}
	return m.pathTo(relay) != nil
}

// Delay is about how long a packet from a relay takes, or zero inside the region and with no path.
func (m *Mesh) Delay(from *Relay) time.Duration {
	if path := m.pathTo(from); path != nil {
		return path.delay % (flapCost / 2) // each end of a flapping trunk adds that
	}
	return 0
}

// Hears reports whether a and b are other relays of this region, and a says that it has a link to b.
func (m *Mesh) Hears(a, b *Relay) bool {
	return a.report != nil && b.Region == a.Region && a.report.status.hears.has(b)
}

// HearsItsPart reports whether this relay has a link of its own to each that it reaches in its region.
func (m *Mesh) HearsItsPart() bool { return m.part&^m.ownStatus().hears == m.self.only() }

func (m *Mesh) pathTo(relay *Relay) *path {
	paths := m.routes.paths[relay.Region]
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
		for to := range m.roster.each(m.self.Region, m.statusOf(from).hears&^part) {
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
		if t.reached = 0; part&^m.part != 0 {
			t.mergedAt = now
		}
	}
	m.part, m.partSince, m.changed, m.outrankedUntil = part, now, true, 0
	m.routes.reconsider(now)
}

func (m *Mesh) findHops() {
	for place, first := range m.routes.first {
		m.routes.local[place] = nil
		if first != nil {
			m.routes.local[place] = m.peerOf(first)
		}
	}
	// A trunk that only others have in their files is found by its advert.
	clear(m.routes.exits[:])
	for near := range m.roster.each(m.self.Region, m.part) {
		if record := m.records.Get(recordKey{kindAdvert, near}); record != nil {
			for _, end := range record.advert.ends {
				m.routes.exits[end.far.Region] = m.routes.local[near.Place]
			}
		}
	}
	for _, t := range m.trunks {
		switch t.gateway {
		case nil:
			m.routes.exits[t.far] = nil
		case m.self:
			m.routes.exits[t.far] = t.chosen
		default:
			m.routes.exits[t.far] = m.routes.local[t.gateway.Place]
		}
	}
}

// findWays gives each region and relay to the link that leads there, or to the greatest part of a split region.
// While a trunk changes hands, that is the link to its next gateway, whose cache will then have the tickets.
func (m *Mesh) findWays() {
	for _, peer := range m.peers {
		peer.Ways = Tickets{}
	}
	for place, peer := range m.routes.local {
		if peer != nil {
			peer.Ways.Relays |= 1 << place
		}
	}
	for region, paths := range m.routes.paths {
		if len(paths) == 0 {
			continue
		}
		exit := slices.MaxFunc(paths, func(a, b path) int { return cmp.Compare(a.part.count(), b.part.count()) }).exit
		peer := m.routes.exits[exit]
		if t := m.trunkTo(exit); peer == nil && t != nil && t.best() != nil {
			peer = m.routes.local[t.best().near.Place]
		}
		if peer != nil {
			peer.Ways.Regions |= onlyRegion(region)
		}
	}
}

// stop is an advert's origin in the search for paths.
type stop struct {
	*Relay
	*advert
	reached, done bool
	delay         time.Duration
	exit          int
	exitName      string
	passed        uint32 // regions
}

func (s *stop) before(delay time.Duration, exit string) bool {
	return s.reached && cmp.Or(cmp.Compare(s.delay, delay), cmp.Compare(s.exitName, exit)) <= 0
}

// findPaths is Dijkstra's search over the adverts. Every relay of a part gets the same answer,
// so a source enters a region by one trunk. Equal paths go to the first trunk with the lowest name.
func (m *Mesh) findPaths() {
	m.routes.due = mono.Never
	clear(m.routes.paths[:])
	var stops []*stop
	for key, record := range m.records.All() {
		if len(record.advert.ends) == 0 {
			continue
		}
		s := &stop{Relay: key.origin, advert: &record.advert, exit: -1, passed: 1 << key.origin.Region}
		if s.reached = s.Region == m.self.Region && m.part.has(s.Relay); s.reached && s.Relay != m.self {
			for _, end := range s.ends {
				if t := m.trunkTo(end.far.Region); t != nil && t.chosen == nil {
					t.cost.inherit(end.delay)
				}
			}
		}
		stops = append(stops, s)
	}
	slices.SortFunc(stops, func(a, b *stop) int { return cmp.Compare(a.ID, b.ID) })
	for {
		var from *stop
		for _, s := range stops {
			if s.reached && !s.done && (from == nil || !from.before(s.delay, s.exitName)) {
				from = s
			}
		}
		if from == nil {
			return
		}
		from.done = true
		if from.exit >= 0 {
			m.routes.paths[from.Region] = append(m.routes.paths[from.Region], path{from.part, from.exit, from.delay})
		}
		for _, to := range stops {
			from.relax(to, &m.roster)
		}
	}
}

func (s *stop) relax(to *stop, roster *roster) {
	delay, exit, names := s.delay, s.exit, roster.names
	if to.Region == s.Region {
		if exit < 0 || !s.part.has(to.Relay) || !to.part.has(s.Relay) {
			return
		}
	} else {
		out, back := s.endTowards(to), to.endTowards(s)
		if out == nil || back == nil || s.passed&(1<<to.Region) != 0 {
			return
		}
		// Some nanoseconds that are the same both ways break ties, so that tickets mostly go the way that demand comes.
		delay += (out.delay+back.delay)/2 + hopCost + time.Duration(roster.namedFrom[s.Region]*roster.namedFrom[to.Region]%499)
		if exit < 0 {
			exit = to.Region
		}
	}
	if !to.done && !to.before(delay, names[exit]) {
		to.reached, to.delay, to.exit, to.exitName, to.passed = true, delay, exit, names[exit], s.passed|1<<to.Region
	}
}

func (s *stop) endTowards(other *stop) *trunkEnd {
	for i, end := range s.ends {
		if end.far.Region == other.Region && end.farPart.has(other.Relay) {
			return &s.ends[i]
		}
	}
	return nil
}
