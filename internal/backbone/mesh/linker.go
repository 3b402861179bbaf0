package mesh

import (
	"cmp"
	"maps"
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// linker opens and closes links, and tells Upper which may carry media.
type linker struct {
	*view
	receiver  *Mesh // takes what they deliver
	byLinkID  map[uint16]*Peer
	halves    map[cluster.RelayID]*link.Half // ready for the next handshake
	farewells []farewell
}

func (lk *linker) half(relay *Relay) *link.Half {
	for lk.halves[relay.ID] == nil || lk.byLinkID[lk.halves[relay.ID].LinkID] != nil {
		lk.halves[relay.ID] = link.NewHalf(lk.config.Random)
	}
	return lk.halves[relay.ID]
}

// forgetEnded forgets the links that have ended, and linger no longer.
func (lk *linker) forgetEnded(now mono.Time) {
	maps.DeleteFunc(lk.byLinkID, func(_ uint16, p *Peer) bool { return p.ended && !p.Link.Lingers(now) })
}

func (lk *linker) open(relay *Relay) {
	lk.config.Transmit(relay.ID, link.Open(lk.config.Keys[0], lk.self.ID, relay.ID, lk.half(relay), lk.config.Keys...))
}

func (lk *linker) carry(now mono.Time, peer *Peer) {
	peer.carrying, lk.changed = true, true
	if peer.trunk != nil {
		if peer.trunk.inherited.Measured {
			peer.Link.Succeed(now, peer.trunk.inherited)
		} else if now.Sub(peer.trunk.wideAt) < inheritSpan {
			peer.Link.Inherit(now)
		}
		lk.config.Log.Info("trunk taken", "peer", peer.Name)
	}
	lk.introduce(now, peer)
	if peer.trunk != nil {
		peer.trunk.goneAt = 0 // whoever follows this link follows a living gateway
	}
}

func (lk *linker) introduce(now mono.Time, peer *Peer) {
	if peer.known {
		return
	}
	peer.known = true
	if peer.OnTrunk() && now.Sub(peer.trunk.goneAt) > inheritSpan { // the last link may carry until its far end has heard of the close
		peer.heldUntil = now.Add(max(peer.Link.LeastRTT(), 2*peer.trunk.cost.delay)) // a new link has measured nothing
	}
	lk.upper.PeerUp(now, peer)
}

// release hands on the messages that were held, once that is due.
func (lk *linker) release(now mono.Time, peer *Peer) {
	if peer.known && now >= peer.heldUntil {
		for _, message := range peer.held {
			lk.upper.Message(now, peer, message)
		}
		peer.held = nil
	}
}

func (lk *linker) hangUp(now mono.Time, peer *Peer) {
	peer.Link.Close(now)
	lk.remove(now, peer)
}

func (lk *linker) remove(now mono.Time, peer *Peer) {
	lk.peers = slices.DeleteFunc(lk.peers, func(p *Peer) bool { return p == peer })
	peer.ended = true
	if peer.mine.offer || peer.Link.Lingers(now) {
		peer.Link.Linger()
	} else {
		delete(lk.byLinkID, peer.linkID)
	}
	lk.changed = true
	if peer.carrying {
		lk.config.Log.Info("link lost", "peer", peer.Name, "silent", now.Sub(cmp.Or(peer.ranOut, peer.Link.LastHeard())))
	}
	lk.disown(now, peer)
}

// disown ends what a link stood for in the Upper layer.
func (lk *linker) disown(now mono.Time, peer *Peer) {
	if peer.known {
		peer.known, peer.carrying = false, false
		lk.returnTickets(peer)
		lk.upper.PeerDown(now, peer)
	}
}

func (lk *linker) activate(now mono.Time, peer *Peer) {
	if !peer.mine.offer || peer.mine.retired || peer.carrying {
		return
	}
	if peer.theirs.offer {
		if t := peer.trunk; t != nil && !t.inherited.Measured && t.limitAt != 0 && now.Sub(t.limitAt) < inheritSpan {
			peer.Link.Succeed(now, t.limit)
		}
		lk.carry(now, peer)
	} else if peer.theirs.holds {
		lk.introduce(now, peer)
	}
}

// withdraw takes an offer back. A part that is spurned is told so first, or it would keep its other trunks until it had dialled again.
func (lk *linker) withdraw(now mono.Time, peer *Peer, spurned bool) {
	if spurned {
		peer.Link.SetLowBandwidth(false)
		peer.Link.Flush(now)
	}
	lk.hangUp(now, peer)
	lk.farewells = append(lk.farewells, farewell{peer.Link, firstRepeat, now.Add(firstRepeat)})
}

func (lk *linker) leaveTrunks(now mono.Time) {
	for _, peer := range slices.Clone(lk.peers) {
		if peer.OnTrunk() {
			lk.hangUp(now, peer)
		}
	}
}

// Close ends every link, so that the neighbours need not wait out their leases.
func (lk *linker) Close(now mono.Time) {
	for len(lk.peers) > 0 {
		lk.hangUp(now, lk.peers[0])
	}
}
