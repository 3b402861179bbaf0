package office

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// choiceSpan is how long an office relay with no parent waits for a better one than it could have now.
const choiceSpan = 500 * time.Millisecond

// FedMessage is what an office relay logs when it has taken a parent.
const FedMessage = "media comes from a new parent"

// leads reports whether its parent is a relay just now.
func (b *Relay) leads() bool { return b.parent != nil && b.parent.sibling == 0 }

// rank orders the possible parents, best first: an office relay that leads, then the relays that are fit, by distance, and then the others.
// Of two boxes that lead, the one with the higher number gives way.
func (b *Relay) rank(u *upstream) (rank int, possible bool) {
	switch {
	case u.standing == nil:
		return 0, false
	case u.sibling != 0:
		return -1, u.standing.Fit && (!b.leading || u.sibling < uint32(b.id))
	case u.standing.Fit:
		return u.Distance, true
	}
	return mostRelays + u.Distance, true
}

// lot spreads the offices over a region's relays. An office relay that takes over from another keeps its parent.
func (b *Relay) lot(u *upstream) uint64 {
	if u.Name == b.feeder {
		return 0
	}
	return rand.NewPCG(uint64(cluster.IDOf(b.roster.Office)), uint64(cluster.IDOf(u.Name))).Uint64()
}

// bestParent keeps the present one among equals.
func (b *Relay) bestParent() (best *upstream) {
	var bestRank int
	for _, u := range b.upstreams {
		rank, possible := b.rank(u)
		if possible && (best == nil || rank < bestRank || rank == bestRank && best != b.parent && (u == b.parent || b.lot(u) < b.lot(best))) {
			best, bestRank = u, rank
		}
	}
	return best
}

// chooseParent asks the next parent only once the last has stopped, or is gone.
func (b *Relay) chooseParent(now mono.Time) {
	if b.leads() {
		b.feeder = b.parent.Name
	} else if b.parent != nil {
		b.feeder = b.parent.standing.Parent
	}
	best := b.bestParent()
	switch {
	case best == b.parent:
		return
	case b.parent != nil:
		b.parent.peer.send(message{Feed: new(false)})
		b.former, b.parent, b.intake.parent = b.parent, nil, nil
		return
	}
	b.orphaned = cmp.Or(b.orphaned, now)
	if now.Sub(b.orphaned) < choiceSpan && b.awaitsOthers(best) {
		return
	}
	b.parent, b.leading, b.former, b.orphaned, best.nonce = best, best.sibling == 0, nil, 0, nil
	best.peer.send(message{Feed: new(true), Line: b.line})
	b.intake.adopt(now, best.peer)
	b.config.Log.Info(FedMessage, "parent", best.Name, "websocket", best.peer.route.Stream())
}

// awaitsOthers reports whether the last parent may still send, another box is about to lead, or a nearer relay has yet to answer.
func (b *Relay) awaitsOthers(best *upstream) bool {
	if f := b.former; f != nil && f.peer != nil && f.peer.link.Delivered() < f.peer.link.Queued() {
		return true
	}
	return best.sibling == 0 && slices.ContainsFunc(b.upstreams, func(u *upstream) bool {
		if !u.met {
			return u.sibling != 0 || u.Distance < best.Distance
		}
		return !b.leading && u.sibling != 0 && u.standing != nil && u.sibling < uint32(b.id) && u != b.former
	})
}
