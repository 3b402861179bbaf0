package mesh

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// A gateway that drains hands its trunk over in two steps:
//
//  1. It carries on while its clients move, and the next pair's advert spreads. A keyframe that those clients
//     ask for then goes by one way, and does not leave its tickets on a way that is ending.
//  2. Its link retires: it leaves the election, so the next pair takes over as after any other end, and starts from
//     what it has measured. It still carries media, until the next link's demand has drawn the tickets away.
func (p *Peer) partingStep() time.Duration { return 3*p.Link.RTT() + 200*time.Millisecond }

// Retired reports whether the link is being handed over.
func (p *Peer) Retired() bool { return p.mine.retired }

// leaver returns this relay's active link on a trunk during the first step, and then retires it.
func (gw *gateways) leaver(now mono.Time, t *trunk, best *pair) *Peer {
	i := slices.IndexFunc(gw.peers, func(p *Peer) bool { return p.trunk == t && p.carrying })
	if i < 0 || gw.health.detector.faults.any(yieldsTrunks) { // a faulty gateway would only hold the next pair up, so it just closes its link
		return nil
	}
	peer := gw.peers[i]
	draining := slices.ContainsFunc(t.pairs, func(p pair) bool { return p.near == gw.self && p.far == peer.Relay && p.draining })
	if replaced := draining && best != nil && peer != t.chosen; !replaced && !peer.theirs.retired {
		peer.stepEnds = 0
		return nil
	}
	peer.stepEnds = cmp.Or(peer.stepEnds, now.Add(peer.partingStep()))
	if now < peer.stepEnds && !peer.theirs.retired {
		return peer
	}
	gw.linker.retire(now, peer)
	return nil
}

func (lk *linker) retire(now mono.Time, peer *Peer) {
	peer.mine.retired, peer.carrying, lk.changed = true, false, true
	peer.inherited, peer.stepEnds = peer.Link.Retire(), now.Add(peer.partingStep())
	lk.sendGreeting(peer)
	lk.config.Log.Info("trunk handed over", "peer", peer.Name)
	lk.upper.PeerRetired(now, peer)
}

// Drain makes this relay give its trunks to others, where there are any.
func (h *health) Drain() { h.shuttingDown, h.changed = true, true }

// Draining reports whether Drain has been called, or the relay is too faulty for its trunks.
func (h *health) Draining() bool {
	return h.shuttingDown || h.detector.faults.any(yieldsTrunks&^lacksCores)
}

// avoidsTrunks is what the election calls draining. A relay that only lacks cores may be as good as any for all else.
func (h *health) avoidsTrunks() bool { return h.Draining() || h.detector.faults.any(lacksCores) }

// Drained reports whether no trunk is left that another relay could take over. A region's last relay
// keeps its trunks until a neighbour that its exit will cut off has had the time to say so.
func (m *Mesh) Drained() bool {
	waited := m.part.count() == 1 && m.lastSettle.Sub(m.lastStayed) >= strandedBy
	return waited || !slices.ContainsFunc(m.peers, func(p *Peer) bool { return p.OnTrunk() && (p.carrying || p.mine.retired) })
}
