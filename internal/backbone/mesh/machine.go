package mesh

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

// Relays cannot tell whether they share a machine. But while one is swamped by waits for a core, a neighbour that does not wait
// at all has cores of its own, and one that waits much may be on the same machine, and fall behind as soon as it has a trunk.
//
//   - While any neighbour keeps up, a swamped relay gives up its trunks, and those that wait much take none.
//   - While half of the region keeps up, one that is a long lease behind lags, and so loses its clients too. Fewer may only be idle on that
//     same machine. And the rush of a neighbour's clients may swamp a relay for a moment, which must not send them on again.

// shortage follows a want of cores in the region.
type shortage struct {
	since  mono.Time // when this relay began to share in one, beside a neighbour that keeps up, or zero
	yields bool      // its trunks
}

// judgeMachine comes before the relay is ranked.
func (h *health) judgeMachine(now mono.Time) {
	s, l := &h.detector.machine, &h.detector.lag
	var vote time.Duration
	if l.crowded(now) && (s.yields || l.swamped(now) || h.waitsBesideSwamped()) {
		vote = h.voteOn(h.self)
	}
	if l.swampedAt == now && (vote != 0 && vote < lateVote && l.held > link.HaltingLease || h.detector.rank.out) {
		l.noteLag(now)
	}
	if vote == 0 {
		*s = shortage{}
		return
	}
	s.since = cmp.Or(s.since, now)
	s.yields = s.yields || l.swampedAt == now && now.Sub(s.since) >= vote || !h.isGateway() // so its standbys have made way before a gateway does
}

// waitsBesideSwamped is never true of a gateway, since a trunk that moves costs every stream a keyframe.
func (h *health) waitsBesideSwamped() bool {
	l := &h.detector.lag
	swamped := func(p *Peer) bool { return !p.OnTrunk() && p.report != nil && p.report.status.swamped }
	return (l.contended || l.held >= stopGap) && !h.isGateway() && slices.ContainsFunc(h.peers, swamped)
}

func (v *view) isGateway() bool {
	return slices.ContainsFunc(v.trunks, func(t *trunk) bool { return t.gateway == v.self })
}
