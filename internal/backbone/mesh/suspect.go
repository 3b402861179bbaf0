package mesh

import (
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
)

// A gateway that hangs sends no ICMP, and its links last a lease. Its trunks need not wait for that. The relay that would
// take one over minds it, and tells the region when it has stopped. The far gateway changes links only if it has heard
// nothing either. The region's links to the suspect stay, and no ticket comes back, so a false alarm costs keyframes at most.

// busySpan is how long after its last media a gateway is worth minding.
const busySpan = 5 * time.Second

// busy reports whether this relay's trunks have lately carried media.
func (v *view) busy() bool {
	return slices.ContainsFunc(v.peers, func(p *Peer) bool { return p.OnTrunk() && p.busy(v.lastSettle) })
}

func (p *Peer) busy(now mono.Time) bool {
	return p.Link.LastMedia() != 0 && now.Sub(p.Link.LastMedia()) < busySpan
}

// inherits reports whether this relay could take a trunk from a neighbour at once.
func (v *view) inherits(from *Peer) bool {
	return slices.ContainsFunc(v.trunks, func(t *trunk) bool { return t.gateway == from.Relay && v.peerOf(t.farGateway) != nil })
}

// suspect acts on a neighbour that has stopped. That lasts until the far side has had the time to act too.
func (h *health) suspect(now mono.Time, peer *Peer) {
	if !h.detector.accused.has(peer.Relay) && h.hearsRegion(now, peer) {
		h.detector.accused, h.detector.accusedUntil, h.changed = h.detector.accused|peer.only(), now.Add(link.Lease), true
		h.config.Log.Info("a gateway does not answer, so others take its trunks", "peer", peer.Name, "silent", now.Sub(peer.Link.LastHeard()))
	}
}

// findSuspects gathers what the part reports, as far as this relay bears it out.
func (h *health) findSuspects(now mono.Time) {
	for relay := range h.roster.each(h.self.Region, h.detector.accused) {
		if now >= h.detector.accusedUntil && !h.replaced(relay) {
			h.detector.accused &^= relay.only()
		}
	}
	var suspects places
	for relay := range h.roster.each(h.self.Region, h.part) {
		suspects |= h.statusOf(relay).accused
	}
	for _, peer := range h.peers {
		if !peer.OnTrunk() && !peer.silent(now) {
			suspects &^= peer.only() &^ h.detector.accused
		}
	}
	if now.Sub(h.detector.stoppedAt) > link.Lease {
		suspects &^= h.self.only()
	}
	h.detector.suspects, h.changed = suspects, h.changed || h.detector.suspects != suspects
}

// replaced reports whether a relay of the part still claims a trunk that this one has taken from it.
func (h *health) replaced(relay *Relay) bool {
	return h.part.has(relay) && slices.ContainsFunc(h.statusOf(relay).crossings, func(c crossing) bool {
		own := h.peerOf(c.far)
		return c.offered && c.accepted && !c.retired && own != nil && own.carrying
	})
}

// hearsRegion reports whether every neighbour in the region but one, which may be nil, is on time. If not, this may be a split.
func (v *view) hearsRegion(now mono.Time, but *Peer) bool {
	const onTime = link.LocalHeartbeat * 9 / 8
	return !slices.ContainsFunc(v.peers, func(p *Peer) bool { return p != but && !p.OnTrunk() && now.Sub(p.Link.LastHeard()) > onTime })
}

// silent reports whether a link bears out another relay's suspicion.
func (p *Peer) silent(now mono.Time) bool { return now.Sub(p.Link.LastHeard()) >= link.LeastStop*3/4 }

// Suspected reports whether the neighbour is a gateway of this region that seems to have stopped.
func (p *Peer) Suspected() bool { return !p.OnTrunk() && p.mesh.detector.suspects.has(p.Relay) }

// mayBeReplaced reports whether this relay sees what would let an heir take a trunk from it: the far end is silent, and the heir is too or
// has accused it. If that was a partition and it ends, this end would send beside the next link until it heard of that.
func (h *health) mayBeReplaced(now mono.Time, far *Peer) bool {
	return far.OnTrunk() && far.carrying && far.silent(now) && slices.ContainsFunc(far.trunk.pairs, func(p pair) bool {
		heir := h.peerOf(p.near)
		return p.far == far.Relay && heir != nil && (heir.Link.Quiet(now) || h.statusOf(p.near).accused.has(h.self))
	})
}

// leaveSuspect retires a trunk's active link if its far end is silent, and a relay beside that end says so too and offers.
// Nothing more is sent over it, but what still comes is taken. A neighbour that is late or just lost may mean a split, and a far end that still sends.
func (gw *gateways) leaveSuspect(now mono.Time, t *trunk) {
	old := gw.peerOf(t.farGateway)
	if old == nil || !old.carrying || !old.silent(now) || !gw.hearsRegion(now, nil) || now.Sub(gw.partSince) < link.Lease {
		return
	}
	if slices.ContainsFunc(gw.peers, func(p *Peer) bool { return p.trunk == t && p.theirs.offer && p.theirs.unheard.has(old.Relay) }) {
		old.Link.Dismiss()
		gw.linker.retire(now, old)
		gw.linker.disown(now, old)
		t.goneAt, old.inherited = now, congestion.InheritedEstimate{} // the next link need not share the trunk with it
	}
}
