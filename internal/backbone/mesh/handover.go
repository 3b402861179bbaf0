package mesh

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// A gateway that drains carries on while the next pair measures the trunk. Then its link retires: it
// leaves the election and the routes, so the next pair takes over as after any other end. But it still
// carries the streams that it had, until the next link's demand has drawn their tickets away.
const (
	// Each of the two steps gets partingTrips round trips and partingSlack.
	partingTrips, partingSlack = 3, 150 * time.Millisecond
	// partingPoll is how often a link that is parting is looked at.
	partingPoll = 2 * time.Millisecond
)

// leaver returns this relay's active link on a trunk if that is being handed over, or nil.
func (m *Mesh) leaver(now mono.Time, t *trunk, best *pair, preferred *Peer) *Peer {
	if preferred != nil && !preferred.carrying && slices.ContainsFunc(t.pairs, func(p pair) bool { return p.draining && p.offered && p.accepted }) {
		preferred.Link.Survey()
	}
	i := slices.IndexFunc(m.peers, func(p *Peer) bool { return p.trunk == t && p.carrying })
	if i < 0 || m.stutter.since != 0 { // one that stutters would only hold the next pair up, so it just closes its link
		return nil
	}
	peer := m.peers[i]
	replaced := best != nil && peer != preferred && (m.draining || peer.theirs.draining)
	if !replaced && !peer.theirs.retired {
		peer.partingSince = 0
		return nil
	}
	if peer.partingSince == 0 {
		peer.partingSince = now
	}
	return peer
}

// advanceParting takes a link that is being handed over to its next step.
func (m *Mesh) advanceParting(now mono.Time, peer *Peer) {
	due := now.Sub(peer.partingSince) >= partingTrips*peer.Link.RTT()+partingSlack
	switch {
	case peer.mine.retired && due:
		m.hangUp(now, peer)
	case !peer.mine.retired && (due || peer.theirs.retired):
		peer.mine.retired, peer.carrying, peer.partingSince, m.changed = true, false, now, true
		m.sendGreeting(peer)
		m.config.Log.Info("trunk handed over", "peer", peer.Name)
		m.upper.PeerRetired(now, peer)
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
