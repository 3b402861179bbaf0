package mesh

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
)

// One pair of relays runs each trunk.
//
// A few relays on each side keep idle links across it, and tell their region about them. From
// those reports every relay picks the best pair by the same rule, and the one that finds itself
// in it offers to its peer. A link is active when both ends have offered. Demand follows the first offer
// at once, and the other end holds it until its own, so a takeover costs no round trip of its own.
//
// A relay offers only while no other of its part does, and takes an offer back only by closing the
// link. So a second link needs both ends of the first to have closed it, or to be cut off from
// their regions. No term is stored, and an empty disk changes nothing.

// A link that becomes active within inheritSpan of a wide one, or of one with a known limit, need not measure the trunk first.
const inheritSpan = time.Second

// On a trunk of less than lowBandwidthRate all links spare their control packets, and dials are fewer. That outlasts the
// link that has measured it by lowBandwidthSpan, since such a trunk loses links.
const lowBandwidthRate, lowBandwidthSpan = 1000 * units.Kbps, 5 * time.Second

// gateways chooses the pair of relays that carries each trunk, and those that stand by.
type gateways struct {
	*view
	router *router
	health *health
	linker *linker

	reach   reach // of the part
	warm    bool
	unknown bool // see shunned
}

type trunk struct {
	election
	turn               uint64                       // of this relay's zone
	far                int                          // the other region
	chosen             *Peer                        // this relay's link, if it is in the best pair
	lastEnd            *Relay                       // this side's end of the active link, or of the last
	goneAt             mono.Time                    // when either was last known to have died, or the far one to have stopped
	lostAt             mono.Time                    // when a gateway last fell silent
	farWholeAt         mono.Time                    // when every link last said that the far part is its whole region
	spurns             bool                         // the far side last said that it favours another part
	spurnsNow          bool                         // a live link says so
	mergeEnds          mono.Time                    // a little after a part at either end last grew
	hopeUntil          mono.Time                    // see noteHope
	wideAt             mono.Time                    // when an active link was last reported to be wide
	limit              congestion.InheritedEstimate // as an active link last reported it, at limitAt
	limitAt            mono.Time
	lowBandwidthUntil  mono.Time                    // see lowBandwidthRate
	inherited          congestion.InheritedEstimate // of a link that has retired, while that lives
	linkedAt, calledAt mono.Time                    // when the part last had a link across it, and last called the far region's clients
	dialled            int
	dialledAt          mono.Time
	shortAt            mono.Time // since when this relay has been a candidate, or zero
	cost               cost
	reached            places    // the greatest far part that this part has links with
	unlinked           RegionSet // the neighbours of that part's region which it has no link with
	reachedAt          mono.Time
}

// rank orders the relays at both ends of a trunk.
func (v *view) rank(t *trunk, dealt deal) {
	near, far, names := v.self.Region, t.far, v.roster.names
	t.leads, t.byName, t.rank = names[near] < names[far], v.roster.regions[far], map[*Relay]uint64{}
	// A rendezvous hash spreads a region's trunks over its relays.
	for _, ends := range [][2]int{{near, far}, {far, near}} {
		for _, relay := range v.roster.regions[ends[0]] {
			hash := sha256.Sum256(pack.Writer(nil).Text(relay.Name).Text(names[ends[1]]))
			t.rank[relay] = binary.BigEndian.Uint64(hash[:])
		}
	}
	ranked := func(region, across int) []*Relay {
		return slices.SortedFunc(slices.Values(v.roster.regions[region]), func(a, b *Relay) int {
			return cmp.Or(cmp.Compare(dealt.turn(a, across), dealt.turn(b, across)), cmp.Compare(t.rank[a], t.rank[b]))
		})
	}
	t.nearRanked, t.ranked, t.turn = ranked(near, far), ranked(far, near), dealt.turn(v.self, far)
}

// choose sets the peer that this relay offers the trunk to. It returns the one that the best pair names, if that pair is this relay's.
func (gw *gateways) choose(now mono.Time, t *trunk, best *pair, outranked bool) (preferred *Peer) {
	if best != nil && best.near == gw.self {
		preferred = gw.peerOf(best.far)
	}
	t.chosen = preferred
	if outranked {
		t.chosen = nil
	} else {
		t.chosen = cmp.Or(gw.leaver(now, t, best), preferred)
	}
	if t.chosen != nil && t.chosen.theirs.yields {
		t.chosen = nil // an advert would make the far part's last one seem true
	}
	return preferred
}

// elect makes and withdraws this relay's offer on one trunk.
func (gw *gateways) elect(now mono.Time, t *trunk, outranked bool) {
	best := t.best()
	outranked = outranked || gw.router.hasGreaterTwin(t, best)
	preferred := gw.choose(now, t, best, outranked)
	heard, _ := gw.links(now, gw.self.Region)
	vacant := !slices.ContainsFunc(t.pairs, func(p pair) bool { return p.offered })
	t.noteHope(now, best != nil && !outranked && !best.farYields)
	kept := gw.standbyLinks(t)
	for _, peer := range slices.Clone(gw.peers) {
		if peer.trunk != t || peer.mine.retired {
			continue
		}
		peer.Link.SetOverlap(t.inherited.Measured)
		withdrawn := peer.mine.offer && peer != t.chosen
		peer.Link.SetLowBandwidth(now < t.lowBandwidthUntil)
		mine := greeting{claimant: claimant{gw.part, gw.reach}, holds: true, draining: gw.health.avoidsTrunks(), yields: outranked, unheard: gw.part&^gw.self.only()&^heard | gw.health.detector.suspects}
		mine.turn = t.turn
		mine.offer = peer == t.chosen && (peer.mine.offer || vacant && !gw.mustWait(now, peer))
		mine.keep = peer == preferred || peer == t.chosen || slices.Contains(kept, peer)
		if !t.merging {
			peer.joins = uint64(gw.part.count() + peer.theirs.part.count())
		}
		if peer.greeted && peer.theirs.part != gw.roster.whole(t.far) {
			mine.unlinked = gw.unlinked(now)
		}
		mine.others, mine.spurns = t.rivalsOf(peer, best)
		if mine != peer.mine && (!withdrawn || mine.spurns) {
			mine.offer = mine.offer || withdrawn // only the close takes it back
			peer.mine, gw.changed = mine, true
			gw.sendGreeting(peer)
			gw.linker.activate(now, peer)
		}
		if withdrawn {
			gw.linker.withdraw(now, peer, mine.spurns)
		}
	}
}

// gatherPairs reads the part's reports, and notes when a gateway stops.
func (gw *gateways) gatherPairs(now mono.Time, t *trunk) {
	wasUp, previous := len(t.pairs) > 0, t.gateway
	before := slices.Clone(t.pairs)
	t.pairs, t.gateway, t.inherited = t.pairs[:0], nil, congestion.InheritedEstimate{}
	for near := range gw.roster.each(gw.self.Region, gw.part) {
		status := gw.health.statusOf(near)
		for _, c := range status.crossings {
			if c.far.Region != t.far {
				continue
			}
			if c.retired {
				t.inherited = c.inherited
				continue
			}
			t.pairs = append(t.pairs, pair{near: near, crossing: c, draining: status.draining || c.farDraining})
		}
	}
	var suspected bool
	t.pairs, suspected = withoutSuspect(t.pairs, gw.health.detector.suspects)
	gw.noteActive(now, t)
	for i := range t.pairs { // a far relay's links bring the news one by one
		p := &t.pairs[i]
		p.draining = p.draining || slices.ContainsFunc(t.pairs, func(q pair) bool { return q.far == p.far && q.farDraining })
		p.survives = (p.near == t.lastEnd || p.far == t.farGateway) && (suspected || now.Sub(t.goneAt) < inheritSpan)
	}
	if suspected || previous != nil && !gw.part.has(previous) {
		t.lostAt = now
	}
	if len(t.pairs) > 0 && !slices.ContainsFunc(t.pairs, func(p pair) bool { return p.farPart != gw.roster.whole(t.far) }) {
		t.farWholeAt = now
	}
	if wasUp && len(t.pairs) == 0 {
		t.cost.wentDown(now)
	} else if !wasUp && len(t.pairs) > 0 {
		t.cost.cameUp(now)
	}
	t.noteReached(now)
	t.noteMerging(now, before)
}

// noteActive finds the gateways, and what their link has measured.
func (v *view) noteActive(now mono.Time, t *trunk) {
	for _, p := range t.pairs {
		if p.weight() == 0 {
			continue
		}
		if p.inherited.Capacity != 0 {
			t.limit, t.limitAt, t.lowBandwidthUntil = p.inherited, now, 0
			if p.inherited.Capacity < lowBandwidthRate {
				t.lowBandwidthUntil = now.Add(lowBandwidthSpan)
			}
		}
		if p.wide {
			t.wideAt, t.limitAt, t.lowBandwidthUntil = now, 0, 0
		}
		if t.gateway != v.self {
			t.gateway, t.lastEnd, t.farGateway = p.near, p.near, p.far
		}
	}
}
