package mesh

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// standbys is how many relays on each side of a trunk keep links across it, and how many links each keeps.
	standbys = 2
	// spareLife lets both ends say whether they want a new link before it is closed as spare.
	spareLife = time.Second
	// firstDial is how long the best relays have to fill a standby's place, before the others try.
	firstDial = time.Second
	// lowBandwidthDialGap spaces the dials for a standby on a low-bandwidth trunk.
	lowBandwidthDialGap = time.Second
)

// isCandidate reports whether this relay is among the best of its part that can reach the far side.
// It leaves out the relays of absent.
func (gw *gateways) isCandidate(t *trunk, absent places) bool {
	better := t.linked() &^ gw.self.only()
	if !gw.health.avoidsTrunks() {
		better &= t.ahead(gw.self)
	}
	watched := gw.health.detector.faults.any(greyTrunks) // only its links can show that it has healed
	return gw.warm && !gw.unknown && (watched || (better&^absent).count() < standbys)
}

// standbyLinks returns this relay's best links across a trunk, if it should keep any.
func (gw *gateways) standbyLinks(t *trunk) []*Peer {
	if !gw.isCandidate(t, 0) {
		return nil
	}
	return gw.bestLinks(t, 0)
}

func (v *view) bestLinks(t *trunk, absent places) (best []*Peer) {
	for _, relay := range succession(t.ranked, t.farGateway) {
		if peer := v.peerOf(relay); peer != nil && !peer.theirs.draining && !absent.has(relay) && len(best) < standbys {
			best = append(best, peer)
		}
	}
	return best
}

// tendStandbys closes spare links, and dials one far relay that would make a better standby.
func (gw *gateways) tendStandbys(now mono.Time, t *trunk) {
	for _, peer := range slices.Clone(gw.peers) {
		if peer.trunk == t && !peer.mine.retired && !peer.mine.keep && !peer.theirs.keep && now.Sub(peer.since) > spareLife {
			gw.linker.hangUp(now, peer)
		}
	}
	_, quiet := gw.links(now, gw.self.Region)
	if !gw.isCandidate(t, quiet) {
		t.shortAt = 0
		return
	}
	t.shortAt = cmp.Or(t.shortAt, now)
	if now.Sub(t.shortAt) < firstDial && gw.othersDialFirst(t, quiet) {
		return
	}
	_, farQuiet := gw.links(now, t.far)
	wanted := gw.wanted(t, farQuiet)
	if len(wanted) == 0 {
		t.dialled = 0
		return
	}
	if now < t.lowBandwidthUntil && t.gateway != nil && now.Sub(t.dialledAt) < lowBandwidthDialGap {
		return
	}
	gw.linker.open(wanted[t.dialled%len(wanted)])
	t.dialled, t.dialledAt = t.dialled+1, now
}

// othersDialFirst keeps a whole region from dialling for one standby's place, while the trunk still has a link.
func (gw *gateways) othersDialFirst(t *trunk, absent places) bool {
	if t.linked()&^absent == 0 || slices.ContainsFunc(t.pairs, func(p pair) bool { return p.near == gw.self }) {
		return false
	}
	better := 0
	for relay := range gw.roster.each(gw.self.Region, t.ahead(gw.self)&gw.part&^absent) {
		if !gw.health.statusOf(relay).draining {
			better++
		}
	}
	return better >= standbys
}

// wanted lists the far relays that are worth a dial, best first.
func (v *view) wanted(t *trunk, quiet places) (wanted []*Relay) {
	kept := v.bestLinks(t, quiet)
	for _, relay := range succession(t.ranked, t.farGateway) {
		if len(kept) == standbys && relay == kept[standbys-1].Relay {
			break
		}
		alive := len(kept) == 0 || kept[0].theirs.part.has(relay)
		if alive && v.peerOf(relay) == nil {
			wanted = append(wanted, relay)
		}
	}
	// Half of the far region or less may be the lesser part of a split, and then the rest has the say.
	if best := t.best(); best != nil && 2*best.farPart.count() <= len(t.ranked) {
		for _, relay := range t.ranked {
			if !best.farPart.has(relay) && v.peerOf(relay) == nil && !slices.Contains(wanted, relay) {
				wanted = append(wanted, relay)
			}
		}
	}
	return wanted
}
