package mesh

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// A gateway that drains ends its link in steps, so that nothing which crossed is lost with it:
//
//	it carries on while the next pair measures the trunk
//	stopped  each end sends no new media, but empties its queue and makes repairs
//	done     the other end has stopped, and this one lacks nothing
//
// The link closes when both are done, and the next pair takes over as after any other end.
type parting uint8

const (
	staying parting = iota
	stopped
	done
)

const (
	// The next pair gets surveyTrips round trips and surveySlack to measure the trunk.
	surveyTrips, surveySlack = 3, 150 * time.Millisecond
	// After a stop, the link closes within partingTrips round trips and partingSlack whatever it lacks.
	partingTrips, partingSlack = 2, 60 * time.Millisecond
	// partingPoll is how often a link that is parting is looked at.
	partingPoll = 2 * time.Millisecond
	// lastWords lets what a gateway tells its region of a link's end arrive, before that relay exits.
	lastWords = 100 * time.Millisecond
)

// Stopped reports whether the link is being handed over, and must be given no more media.
func (p *Peer) Stopped() bool { return p.stoppedAt != 0 }

// leaver returns this relay's active link on a trunk if that is being handed over, or nil.
func (m *Mesh) leaver(now mono.Time, t *trunk, best *pair, preferred *Peer) *Peer {
	if preferred != nil && !preferred.carrying && slices.ContainsFunc(t.pairs, func(p pair) bool { return p.draining && p.offered && p.accepted }) {
		preferred.Link.Survey()
	}
	i := slices.IndexFunc(m.peers, func(p *Peer) bool { return p.trunk == t && p.carrying })
	if i < 0 {
		return nil
	}
	peer := m.peers[i]
	replaced := best != nil && peer != preferred && (m.draining || peer.theirs.draining)
	if !replaced && !peer.Stopped() && peer.theirs.parting == staying {
		peer.partingSince = 0
		return nil
	}
	if peer.partingSince == 0 {
		peer.partingSince = now
	}
	return peer
}

// advanceParting takes a link that is being handed over to its next step, or closes it.
func (m *Mesh) advanceParting(now mono.Time, peer *Peer) {
	rtt := peer.Link.RTT()
	if !peer.Stopped() {
		if peer.theirs.parting == staying && now.Sub(peer.partingSince) < surveyTrips*rtt+surveySlack {
			return
		}
		peer.stoppedAt = now
	}
	step := peer.parting
	if step == staying && peer.Link.Flushed() {
		step = stopped
	}
	if step == stopped && peer.theirs.parting != staying && peer.Link.Complete() {
		step = done
	}
	if step == done && peer.theirs.parting == done || now.Sub(peer.stoppedAt) > partingTrips*rtt+partingSlack {
		m.hangUp(now, peer)
	} else if step != peer.parting {
		peer.parting, m.changed = step, true
	}
}

// Drain makes this relay give its trunks to others, where there are any.
func (m *Mesh) Drain() { m.draining, m.changed = true, true }

// Draining reports whether Drain has been called.
func (m *Mesh) Draining() bool { return m.draining }

// Drained reports whether no trunk is left that another relay could take over.
func (m *Mesh) Drained() bool {
	return m.part.count() == 1 || !slices.ContainsFunc(m.trunks, func(t *trunk) bool {
		return t.gateway == m.self || m.lastSettle.Sub(t.handedOver) < lastWords
	})
}
