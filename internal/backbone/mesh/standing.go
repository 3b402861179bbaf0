package mesh

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// strandedAfter is how long a relay must be cut off before it says so. It outlasts the healing of a crash next door.
	strandedAfter = 250 * time.Millisecond
	// strandedBy is how long it may put that off while trunks are changing hands.
	strandedBy = time.Second
	// farTrunk is a delay across which a lone relay's clients need all of their time to get to another.
	farTrunk = 100 * time.Millisecond
	// meetCluster is how long a relay that has started or woken gets to find the others.
	meetCluster = 1200 * time.Millisecond
)

// standing weighs the relays in reach against the rest of the cluster.
type standing struct {
	*view
	router *router
	health *health

	connected []int     // the regions that trunks join to this one, itself included
	whole     bool      // every relay of those can be reached
	cut       bool      // one cannot, and may be running
	greatest  bool      // no other company of relays can be greater
	minority  mono.Time // since when too few can, or zero
	company   protocol.Company
	grewAt    mono.Time // when that last gained a region
	shrankAt  mono.Time // and lost a relay
}

// Stranded reports whether this relay's clients would be better off elsewhere: it stutters, is grey or hears nobody, another part of its
// region has the trunks, or more relays may be together without it and it is alone or lacks some of its region.
func (st *standing) Stranded(now mono.Time) bool {
	if st.health.detector.faults.any(losesClients) {
		return true
	}
	waited := now.Sub(st.minority)
	seeking := st.minority >= st.awake && now.Sub(st.awake) < meetCluster // one that was cut off before it stopped has had its time
	if st.minority == 0 || waited < strandedAfter || seeking {
		return false
	}
	if waited >= strandedBy {
		return true
	}
	if st.outrankedUntil != 0 { // the far side may have spoken of a link that was about to end
		return slices.ContainsFunc(st.trunks, func(t *trunk) bool { return t.spurnsNow })
	}
	wait, works := strandedAfter, slices.ContainsFunc(st.trunks, (*trunk).lasts)
	for _, t := range st.trunks {
		if works { // the others get the time to be taken and advertised
			wait = max(wait, t.dialTime()+t.cost.delay+pathDelay)
		} else if st.leavingRegions() == 0 && (t.cost.delay <= farTrunk || st.company.Relays > 1) { // its own dials may yet be answered
			wait = max(wait, t.dialTime())
		}
	}
	growing := now.Sub(st.grewAt) < strandedAfter // the regions that it has just regained may be taking trunks of their own
	return waited >= wait && !growing && !st.awaitsRegion() && !slices.ContainsFunc(st.trunks, func(t *trunk) bool { return now < t.hopeUntil })
}

// awaitsRegion reports whether a relay in reach has chosen a link to a region that is not. That region's
// adverts follow its offer, and how long it must wait with that depends on trunks of its own.
func (st *standing) awaitsRegion() bool {
	lacking := func(end trunkEnd) bool {
		return end.far.Region != st.self.Region && len(st.router.routes.paths[end.far.Region]) == 0
	}
	return slices.ContainsFunc(st.router.routes.stops, func(s stop) bool {
		return st.router.Reachable(s.Relay) && !s.terminal && slices.ContainsFunc(s.ends, lacking)
	})
}

// noteHope moves t.hopeUntil on while a pair is about to take the trunk.
func (t *trunk) noteHope(now mono.Time, usable bool) {
	if usable && t.gateway == nil {
		t.hopeUntil = now.Add(tick + 2*t.cost.delay + pathDelay)
	}
}

// Apart reports whether more relays may be together without this one. It may still keep its clients.
func (st *standing) Apart() bool { return !st.greatest }

// MayBePartitioned reports whether some relay is out of reach, and not known to be dead.
func (st *standing) MayBePartitioned() bool { return st.cut }

// LastLoss is when a relay last went out of reach, or zero.
func (st *standing) LastLoss() mono.Time { return st.shrankAt }

// Company is what this relay reaches. A last resort does not count even itself, so any other is a better place.
func (st *standing) Company() protocol.Company {
	switch found := st.health.detector.faults; {
	case found.any(lastResort) && !found.any(justWoken|stutters): // its clients keep to their region
		return protocol.Company{Regions: st.company.Regions}
	case found.any(lastResort):
		return protocol.Company{Regions: 1}
	case found.any(deaf):
		return protocol.Company{Relays: 1, Regions: 1}
	}
	return st.company
}

// Joined reports whether this relay has found its place in the cluster, or has had the time to.
func (st *standing) Joined(now mono.Time) bool { return st.whole || now.Sub(st.awake) >= meetCluster }

// company is some relays that are, or may be, in reach of each other.
type company struct {
	size   int
	lowest string // name
}

func (c *company) add(other company) {
	if c.size == 0 || other.size > 0 && other.lowest < c.lowest {
		c.lowest = other.lowest
	}
	c.size += other.size
}

// beats is told how many more relays c has than the other in the regions that they split between them.
func (c company) beats(other company, lead int) bool {
	return cmp.Or(cmp.Compare(c.size, other.size), lead, cmp.Compare(other.lowest, c.lowest)) > 0
}

// shutOut reports whether some trunk has links that carry nothing. If that lasts, its far side has given way to a part that this one cannot reach.
func (v *view) shutOut() bool {
	return slices.ContainsFunc(v.trunks, func(t *trunk) bool { return len(t.pairs) > 0 && t.gateway == nil })
}

// lasts reports whether a trunk has a link whose far end is not its region's last, and draining.
func (t *trunk) lasts() bool {
	return slices.ContainsFunc(t.pairs, func(p pair) bool { return p.claims() })
}

// leavingRegions are the neighbours whose last relay is draining. What only they lead to is as good as lost.
func (v *view) leavingRegions() (leaving RegionSet) {
	for _, t := range v.trunks {
		if len(t.pairs) > 0 && !t.lasts() {
			leaving |= onlyRegion(t.far)
		}
	}
	return leaving
}

// sides is the relays that may be running, by whether they are in reach.
type sides struct {
	own              company
	missing          [wire.MaxRegions]company
	present          [wire.MaxRegions]int
	reached, lacking RegionSet
	region           places // both kinds, of this region
	someDead         bool
}

func (st *standing) countSides() (s sides) {
	leaving := st.leavingRegions()
	lasting := st.roster.joined(st.self.Region, AllRegions&^leaving)
	for _, number := range st.connected {
		if leaving&onlyRegion(number) != 0 {
			continue
		}
		dead := st.dead(number)
		for _, relay := range st.roster.regions[number] {
			reachable := st.router.Reachable(relay)
			relay.awaited = relay.awaited && !reachable
			if relay.awaited || relay.Stage != cluster.Active && !reachable {
				continue // it may not have been started yet, or has had leave to stop
			}
			if !reachable && dead.has(relay) {
				s.someDead = true
				continue
			}
			if number == st.self.Region {
				s.region |= relay.only()
			}
			if reachable && lasting&onlyRegion(number) != 0 {
				s.own.add(company{1, relay.Name})
				s.present[number]++
				s.reached |= onlyRegion(number)
			} else {
				s.missing[number].add(company{1, relay.Name})
				s.lacking |= onlyRegion(number)
			}
		}
	}
	return s
}

func (st *standing) judgeStanding(now mono.Time) {
	s := st.countSides()
	own, missing, present, lacking := s.own, &s.missing, &s.present, s.lacking
	if s.reached.count() > st.company.Regions {
		st.grewAt = now
	}
	if own.size < st.company.Relays {
		st.shrankAt = now
	}
	st.cut = lacking != 0
	st.whole, st.company = !s.someDead && !st.cut, protocol.Company{Relays: own.size, Regions: s.reached.count()}
	// The relays that are out of reach can be together only as far as trunks join their regions.
	keeps := true
	st.greatest = true
	for lacking != 0 {
		rival, lead := company{}, 0
		joined := st.roster.joined(lacking.first(), lacking)
		for number := range joined.each {
			rival.add(missing[number])
			if present[number] > 0 {
				lead += present[number] - missing[number].size
			}
		}
		// Clients that moved between equals would lose the other regions that they have.
		even := own.size == rival.size && own.size > present[st.self.Region]
		keeps = keeps && (even || own.beats(rival, lead))
		st.greatest = st.greatest && keeps && (own.size > rival.size || joined.count() == 1)
		lacking &^= joined
	}
	switch {
	case st.holdsClients(keeps, own.size, s.region):
		if st.router.routes.due == mono.Never { // or the paths may be those from before the news
			st.minority = 0
		}
	case st.minority == 0:
		st.minority = now
	}
}

// holdsClients is told whether the relay's company holds its own against the rest, its size, and the region's relays that may be running.
func (st *standing) holdsClients(keeps bool, size int, region places) bool {
	others, greater := st.router.otherParts()
	if st.outrankedUntil != 0 || greater {
		return false
	}
	gathered := st.part | others
	return keeps || (size > 1 || gathered.count() > 1) && gathered&region == region && !st.shutOut()
}
