package mesh

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

// The parts of a split region cannot exchange media, since no packet may come back to a region. So
// one part gets all the trunks, and the clients of the others move there. Each part states its
// reach, and every far side that has links with several favours the same one.
const (
	// outrankedSpan covers a new handshake, since taking an offer back closes the link that brought the news.
	outrankedSpan = 700 * time.Millisecond
	// relentSpan is what is left of that once the same far side has said otherwise.
	relentSpan = 150 * time.Millisecond
	// A link across a trunk is made within dialSpan and dialDelays one-way delays.
	dialSpan, dialDelays = 250 * time.Millisecond, 4
)

// reach says what a part would join together. From the highest bits down it counts the regions behind
// its trunks, as far as its neighbours know of no cut, the relays at both ends of them, and a tie-break that is the same at both ends.
// It is zero for a whole region, and for a part that is too new to know.
type reach uint64

const reachRegion, reachRelay reach = 1 << 48, 1 << 34

// claimant is one part of a region.
type claimant struct {
	part  places
	reach reach
}

func (c claimant) beats(other claimant, byName []*Relay) bool {
	if c.reach == other.reach || c.reach == 0 || other.reach == 0 {
		return c.part.beats(other.part, byName)
	}
	return c.reach > other.reach
}

func (t *trunk) dialTime() time.Duration { return dialSpan + dialDelays*t.cost.delay }

// noteReached keeps t.reached up to date. A far part outlasts its last link by the time to make
// another, or the links that an election closes would change its outcome.
func (t *trunk) noteReached(now mono.Time) {
	var greatest places
	var unlinked RegionSet
	for _, p := range t.pairs {
		if p.farPart.beats(greatest, t.byName) {
			greatest, unlinked = p.farPart, p.farUnlinked
		}
	}
	if greatest&t.reached != 0 || greatest.beats(t.reached, t.byName) || now.Sub(t.reachedAt) > t.dialTime() {
		t.reached, t.unlinked, t.reachedAt = greatest, unlinked, now
	}
}

// unlinked returns the neighbouring regions that this part has had the time to dial, and has no link with.
func (v *view) unlinked(now mono.Time) (regions RegionSet) {
	for _, t := range v.trunks {
		if t.reached == 0 && now.Sub(v.partSince) >= t.dialTime() {
			regions |= onlyRegion(t.far)
		}
	}
	return regions
}

func (v *view) ownReach(now mono.Time) (total reach) {
	dialling := slices.ContainsFunc(v.trunks, func(t *trunk) bool { return now.Sub(v.partSince) < t.dialTime() })
	if dialling || v.part == v.roster.whole(v.self.Region) {
		return 0
	}
	count := func(region int, set places) {
		for i, relay := range v.roster.regions[region] {
			if set.has(relay) {
				// Squares favour low names, and keep {a-1, b-2} from a tie with {a-2, b-1}.
				rank := reach(v.roster.namedFrom[region] - i)
				total += reachRelay + rank*rank
			}
		}
	}
	count(v.self.Region, v.part)
	var behind RegionSet
	open := v.roster.adjacent
	for _, t := range v.trunks {
		open.cut(t.far, t.unlinked)
	}
	for _, t := range v.trunks {
		count(t.far, t.reached)
		if t.reached != 0 {
			behind |= open.joined(t.far, AllRegions&^onlyRegion(v.self.Region))
		}
	}
	return total + reach(behind.count())*reachRegion
}

// rivalsOf returns the other parts of a peer's region that this side has links with, and whether the best pair is with one.
func (t *trunk) rivalsOf(peer *Peer, best *pair) (others claimant, favoured bool) {
	for _, p := range t.pairs {
		if peer.greeted && p.claims() && !p.farPart.has(peer.Relay) && !peer.theirs.part.has(p.far) {
			others = claimant{others.part | p.farPart, max(others.reach, p.farReach)}
			favoured = favoured || best != nil && p.far == best.far && !t.merging
		}
	}
	return others, favoured
}

// outranked reports whether the far side of some trunk favours another part of this region. Then
// this part gives up all trunks, so that its clients move there.
func (gw *gateways) outranked(now mono.Time) bool {
	var beaten, winning bool
	for _, t := range gw.trunks {
		spurns := false
		for _, p := range t.pairs {
			if p.others.part == 0 || p.others.part&gw.part != 0 {
				continue
			}
			loses := gw.losesTo(p.others)
			spurns, winning = spurns || loses && p.spurned, winning || !loses && !p.spurned
		}
		if t.spurns && !spurns && len(t.pairs) > 0 && gw.outrankedUntil != 0 {
			gw.outrankedUntil = min(gw.outrankedUntil, now.Add(relentSpan))
		}
		t.spurnsNow = spurns
		t.spurns, beaten = spurns || t.spurns && len(t.pairs) == 0, beaten || spurns
	}
	if beaten {
		gw.giveWay(now)
	} else if gw.outrankedUntil != 0 && (winning || now >= gw.outrankedUntil) {
		gw.outrankedUntil, gw.changed = 0, true
	}
	return gw.outrankedUntil != 0
}

func (gw *gateways) losesTo(other claimant) bool {
	return other.part&gw.part == 0 && other.beats(claimant{gw.part, gw.reach}, gw.roster.regions[gw.self.Region])
}

func (gw *gateways) giveWay(now mono.Time) {
	if gw.outrankedUntil == 0 {
		gw.changed = true
		gw.config.Log.Info("the region is split, and another part gets its trunks")
	}
	gw.outrankedUntil = now.Add(outrankedSpan)
}

// noteMerging suspends the choice between far parts while they may be one again. As a split heals, the two
// ends of a trunk learn of it at different moments, and each would close the link that the other keeps.
func (t *trunk) noteMerging(now mono.Time, before []pair) {
	for _, p := range t.pairs {
		if slices.ContainsFunc(before, func(q pair) bool { return q.far == p.far && q.near == p.near && p.farPart&^q.farPart != 0 }) {
			t.noteGrowth(now)
		}
	}
	t.merging = now < t.mergeEnds
}

// noteGrowth fixes the end of a merge now, since the delay is that of the chosen link, and merging bears on that choice.
func (t *trunk) noteGrowth(now mono.Time) {
	t.mergeEnds = max(t.mergeEnds, now.Add(tick+2*t.cost.delay))
}

// mustWait reports whether a link may not start yet. When the regions at both ends of a trunk split, the
// other two parts may have a link too, and it takes a dial, on this trunk or another, to learn which pair is to give way.
func (gw *gateways) mustWait(now mono.Time, peer *Peer) bool {
	heard, _ := gw.links(now, gw.self.Region) // the leases of one cut do not end together
	t, near, far := peer.trunk, gw.part&(heard|gw.self.only()), peer.theirs.part&^peer.theirs.unheard
	if near == gw.roster.whole(gw.self.Region) || far == gw.roster.whole(t.far) {
		peer.doubtedAt = 0
		return false
	}
	peer.doubtedAt = cmp.Or(peer.doubtedAt, now)
	mayCarryOn := t.farGateway != nil && !far.has(t.farGateway) && now.Sub(t.lostAt) < meetCluster
	if !mayCarryOn && 2*(near.count()+far.count()) > len(gw.roster.regions[gw.self.Region])+len(t.ranked) {
		return false
	}
	since := now.Sub(min(gw.partSince, t.farWholeAt))
	if gw.part == gw.roster.whole(gw.self.Region) {
		since = now.Sub(t.farWholeAt)
		if since == 0 && now.Sub(peer.doubtedAt) > link.Lease { // both regions are whole, by way of relays that hear both sides
			return false
		}
	}
	// Both ends wait, since the far one may have offered before it knew how many are cut off.
	return slices.ContainsFunc(gw.trunks, func(t *trunk) bool { return since < t.dialTime() && (t == peer.trunk || gw.mayDecide(t)) })
}

// mayDecide reports whether a third region is worth waiting for. One that is split too, as all are when a zone is lost, is not.
func (gw *gateways) mayDecide(t *trunk) bool {
	return len(t.pairs) == 0 || slices.ContainsFunc(t.pairs, func(p pair) bool { return p.farPart == gw.roster.whole(t.far) })
}

// otherParts returns the other parts of this region that are joined to this one through other regions,
// and whether one of them is greater. No far side need have links with both.
func (rt *router) otherParts() (all places, greater bool) {
	if rt.part == rt.roster.whole(rt.self.Region) {
		return 0, false
	}
	for _, t := range rt.trunks {
		for _, p := range t.pairs {
			all |= p.others.part
		}
		for _, far := range t.ranked {
			if near, _ := rt.otherLink(far); near != 0 {
				all, greater = all|near, greater || near.beats(rt.part, rt.roster.regions[rt.self.Region])
			}
		}
	}
	return all, greater
}
