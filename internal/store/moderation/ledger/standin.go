package ledger

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// When most of a region's replicas do not answer, other disks stand in for theirs: those of replicas in other regions,
// or else of any relays in reach, with which the issuer lodges its ruling.

// leastDisks outlast one crash.
const leastDisks = 2

// lodging is a ruling that a relay keeps on its disk, and pushes on, until all of its region's replicas have saved it.
type lodging struct {
	ruling  Ruling
	savedBy []cluster.RelayID
}

// safe reports whether a push is on as many disks as most of its replicas have, or on all that it can get.
func (p *push) safe(now mono.Time) bool {
	age := now.Sub(p.began)
	return age >= reachWait && (p.saved >= p.wanted || p.saved >= leastDisks && (len(p.unsaved) == 0 || age >= 2*reachWait))
}

// askStandIns lodges a ruling that has waited for its replicas in vain.
func (n *Node) askStandIns(now mono.Time, p *push) {
	if p.done == nil || now.Sub(p.began) < reachWait {
		return
	}
	for _, relay := range slices.Clone(p.unsaved[:min(len(p.unsaved), p.wanted)]) {
		if relay == n.config.Self {
			n.take(now, relay, p.ruling, true)
		} else {
			n.send(relay, message{kind: kindPush, rulings: []Ruling{p.ruling}, unsaved: true})
		}
	}
}

func (n *Node) lodge(question Question) {
	ruling := n.Lookup(question)
	if ruling.At != 0 && !slices.ContainsFunc(n.lodged, func(l *lodging) bool { return l.ruling == ruling }) {
		n.lodged = append(slices.DeleteFunc(n.lodged, func(l *lodging) bool { return l.ruling.Question == question }), &lodging{ruling: ruling})
		n.disk.unsaved = appendSaved(n.disk.unsaved, &ruling)
	}
}

func (n *Node) noteLodgedSaved(replica cluster.RelayID, hash uint64) {
	for _, l := range n.lodged {
		if l.ruling.position().hash == hash && !slices.Contains(l.savedBy, replica) {
			l.savedBy = append(l.savedBy, replica)
		}
	}
}

// pushLodged sends each lodged ruling to the replicas that lack it, and drops those that all have, or that have lapsed.
func (n *Node) pushLodged(now mono.Time) {
	n.lodged = slices.DeleteFunc(n.lodged, func(l *lodging) bool {
		n.follow(now, l.ruling.Meeting)
		lacking := false
		for _, replica := range n.replicas[partitionOf(l.ruling.Meeting)].Members() {
			if replica != n.config.Self && !slices.Contains(l.savedBy, replica) {
				lacking = true
				n.send(replica, message{kind: kindPush, rulings: []Ruling{l.ruling}})
			}
		}
		if !lacking && l.ruling.Topic == Part { // it may never hear of the deletion
			n.rewrite()
		}
		return !lacking || n.Lookup(l.ruling.Question).At == 0
	})
}
