package mesh

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// The link of a gateway that drains retires: it leaves the election and the routes, so the next pair takes over
// as after any other end, and starts from what it has measured. But it still carries the streams that it had, for
// partingTrips round trips and partingSlack. By then the next link's demand has drawn their tickets away.
const partingTrips, partingSlack = 3, 250 * time.Millisecond

// Retired reports whether the link is being handed over.
func (p *Peer) Retired() bool { return p.mine.retired }

// retireLeaver retires this relay's active link on a trunk, if that is being handed over.
func (m *Mesh) retireLeaver(now mono.Time, t *trunk, best *pair) {
	for _, peer := range m.peers {
		if peer.trunk != t || !peer.carrying || m.stutter.since != 0 { // one that stutters just closes its link
			continue
		}
		draining := slices.ContainsFunc(t.pairs, func(p pair) bool { return p.near == m.self && p.far == peer.Relay && p.draining })
		if peer.theirs.retired || draining && best != nil && peer != t.chosen {
			peer.mine.retired, peer.carrying, m.changed = true, false, true
			peer.legacy, peer.closeAt = peer.Link.Retire(), now.Add(partingTrips*peer.Link.RTT()+partingSlack)
			m.sendGreeting(peer)
			m.config.Log.Info("trunk handed over", "peer", peer.Name)
			m.upper.PeerRetired(now, peer)
		}
	}
}

// Drain makes this relay give its trunks to others, where there are any.
func (m *Mesh) Drain() { m.shuttingDown, m.draining, m.changed = true, true, true }

// Draining reports whether Drain has been called, or the relay stutters.
func (m *Mesh) Draining() bool { return m.draining }

// Drained reports whether no trunk is left that another relay could take over. A region's last relay
// keeps its trunks until a neighbour that its exit will cut off has had the time to say so.
func (m *Mesh) Drained() bool {
	waited := m.part.count() == 1 && m.lastSettle.Sub(m.lastStayed) >= strandedBy
	return waited || !slices.ContainsFunc(m.peers, func(p *Peer) bool { return p.OnTrunk() && (p.carrying || p.mine.retired) })
}
