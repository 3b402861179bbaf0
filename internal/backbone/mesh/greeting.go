package mesh

import (
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
)

// greeting is what the ends of a link across a trunk tell each other.
type greeting struct {
	claimant
	draining bool
	keep     bool // the link is one of its standbys
	offer    bool
	unheard  places // those of its part that it does not hear itself
	yields   bool   // its part is outranked, and takes no trunk
	// others are the other parts of the other end's region that this side has links with, and their greatest reach.
	others  claimant
	spurns  bool // the trunk is for one of those
	retired bool // see Drain
	// unlinked is the neighbouring regions that its part has no link with. Only a part of a split region is told.
	unlinked RegionSet
	holds    bool   // it keeps the messages that come ahead of its own offer
	turn     uint64 // of its zone, for this trunk
}

// The fields of a greeting.
const (
	greetingPart tagged.Tag = iota + 1
	greetingReach
	greetingDraining
	greetingKeep
	greetingOffer
	greetingUnheard
	greetingYields
	greetingOthersPart
	greetingOthersReach
	greetingSpurns
	greetingRetired
	greetingHolds
	greetingUnlinked
	greetingTurn
)

func (v *view) sendGreeting(peer *Peer) {
	g, here := &peer.mine, v.self.Region
	peer.Link.SendMessage(tagged.Writer{kindGreeting}.
		Bytes(greetingPart, v.roster.write(here, g.part)).Uint(greetingReach, uint64(g.reach)).
		Bool(greetingDraining, g.draining).Bool(greetingKeep, g.keep).Bool(greetingOffer, g.offer).
		Bytes(greetingUnheard, v.roster.write(here, g.unheard)).Bool(greetingYields, g.yields).
		Bytes(greetingOthersPart, v.roster.write(peer.Region, g.others.part)).Uint(greetingOthersReach, uint64(g.others.reach)).
		Bool(greetingSpurns, g.spurns).Bool(greetingRetired, g.retired).Bool(greetingHolds, g.holds).
		Bytes(greetingUnlinked, v.roster.writeRegions(g.unlinked)).Uint(greetingTurn, g.turn), link.Urgent)
}

func (gw *gateways) receiveGreeting(now mono.Time, peer *Peer, message []byte) {
	if theirs, ok := gw.parseGreeting(peer, message); ok {
		peer.theirs, peer.greeting, peer.greeted, gw.changed = theirs, slices.Clone(message), true, true
		if theirs.spurns && gw.losesTo(theirs.others) {
			peer.trunk.spurns = true
			gw.giveWay(now) // the link may close before the part is next looked at
		}
		gw.linker.activate(now, peer)
	}
}

func (v *view) parseGreeting(peer *Peer, message []byte) (greeting, bool) {
	f, ok := tagged.Parse(message)
	return greeting{
		claimant: claimant{v.roster.read(peer.Region, f.Bytes(greetingPart)), reach(f.Uint(greetingReach))},
		draining: f.Bool(greetingDraining),
		keep:     f.Bool(greetingKeep),
		offer:    f.Bool(greetingOffer),
		unheard:  v.roster.read(peer.Region, f.Bytes(greetingUnheard)),
		yields:   f.Bool(greetingYields),
		others:   claimant{v.roster.read(v.self.Region, f.Bytes(greetingOthersPart)), reach(f.Uint(greetingOthersReach))},
		spurns:   f.Bool(greetingSpurns),
		retired:  f.Bool(greetingRetired),
		holds:    f.Bool(greetingHolds),
		unlinked: v.roster.readRegions(f.Bytes(greetingUnlinked)),
		turn:     f.Uint(greetingTurn),
	}, ok
}
