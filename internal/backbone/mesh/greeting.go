package mesh

import (
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/pack"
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
	parting parting
}

func (m *Mesh) sendGreeting(peer *Peer) {
	mine := &peer.mine
	w := m.roster.write(pack.Writer{kindGreeting}, m.self.Region, mine.part).Bool(mine.draining).Bool(mine.keep).Bool(mine.offer)
	w = m.roster.write(w, peer.Region, mine.others.part).Bool(mine.spurns).Byte(byte(mine.parting))
	w = w.Uint(uint64(mine.reach)).Uint(uint64(mine.others.reach)).Bool(mine.yields)
	peer.Link.SendMessage(m.roster.write(w, m.self.Region, mine.unheard), link.Urgent)
}

func (m *Mesh) receiveGreeting(now mono.Time, peer *Peer, message []byte) {
	if theirs, ok := m.parseGreeting(peer, message); ok {
		peer.theirs, peer.greeting, peer.greeted, m.changed = theirs, slices.Clone(message), true, true
		if peer.trunk.gateway == nil && theirs.others.part&^m.part != 0 {
			peer.trunk.lastUsed = now // the next greeting may come before noteOtherLinks has seen this one
		}
		if theirs.spurns && m.losesTo(theirs.others) {
			peer.trunk.spurns = true
			m.giveWay(now) // the link may close before the part is next looked at
		}
		m.activate(now, peer)
	}
}

func (m *Mesh) parseGreeting(peer *Peer, message []byte) (greeting, bool) {
	r := pack.NewReader(message)
	theirs := greeting{claimant: claimant{part: m.roster.read(&r, peer.Region)}, draining: r.Bool(), keep: r.Bool(), offer: r.Bool()}
	theirs.others.part, theirs.spurns = m.roster.read(&r, m.self.Region), r.Bool()
	theirs.parting = parting(r.Byte())
	theirs.reach, theirs.others.reach = reach(r.Uint()), reach(r.Uint())
	theirs.yields, theirs.unheard = r.Bool(), m.roster.read(&r, peer.Region)
	return theirs, r.OK()
}
