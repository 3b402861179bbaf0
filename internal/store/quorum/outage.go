package quorum

import (
	"math"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// While most of its own cell is absent, a relay creates records in a stand-in: a cell of relays that are present.
// A record that exists waits for its cell. No relay can tell a cut from a death, and members beyond a cut still serve it.

// These take the place of a layout's epoch in a cell's Membership, which tokens of every release carry.
const (
	standInEpoch = math.MaxUint32 - iota
	copyEpoch    // see CellForCopies
)

// CellForCopies is Cell for a record that moves. That one moves again with a client that goes home to another region.
func (a *acceptor) CellForCopies() Cell {
	cell := a.Cell()
	cell.Membership = max(cell.Membership, copyEpoch)
	return cell
}

// leftAbroad reports whether a cell is that of a copy that another region has made.
func (r *roster) leftAbroad(cell *Cell) bool {
	maker, _ := r.config.Layout.Find(cell.members[0])
	self, _ := r.config.Layout.Find(r.config.Self)
	return cell.Membership == copyEpoch && maker.Region != self.Region
}

func (c *Cell) standsIn() bool { return c.Membership == standInEpoch }

// chooseStandIn looks in the nearest regions first. It joins no two regions in a new cell, since their ages may differ.
// A relay that has just started gives its own cell time to appear.
func (a *acceptor) chooseStandIn(now mono.Time) {
	a.standIn = Cell{}
	if a.roster.mostPresent(&a.cell) || now.Sub(a.started) < reachSpan {
		return
	}
	layout := a.config.Layout
	self, _ := layout.Find(a.config.Self)
	for _, region := range layout.Nearest(self.Region) {
		present := cluster.Spread(cluster.ActiveOf(a.roster.presentIn(layout.Regions[region])), self.ID)
		if len(present) == 0 {
			continue
		}
		cell := CellOf(layout, present[0].ID)
		if !a.roster.mostPresent(&cell) {
			cell = Cell{}
			cell.fill(present, MaxCell)
		}
		if cell.size > 1 {
			a.standIn, a.standIn.Membership = cell, standInEpoch
			break
		}
	}
	if a.standIn.has(self.ID) {
		a.join(now, &a.standIn)
	}
}

// retiredKey is the one whose ended bit says that a record has been copied behind its cell's back.
func retiredKey(key Key) Key {
	key[len(key)-1] ^= 1
	return key
}

func (e *endings) retired(h *Holder) bool { return e.keys.has(retiredKey(h.key)) }

// retirerKey is the one whose ended bit says that a holder with this counter has done so.
func retirerKey(key Key, counter uint32) Key {
	key[len(key)-1] ^= 2
	return supersededKey(key, counter)
}

func (e *endings) setRetired(key Key, by epoch) {
	e.setBit(retiredKey(key))
	e.setBit(retirerKey(key, by.counter)) // the newest is told first
}

// retiredFor reports whether a retirement voids what a claim has found. It does not if both that write and the claim's
// token come from later holders than the last that retired the record: that one had lost its client, and could not know.
func (e *endings) retiredFor(h *Holder, found *entry) bool {
	if !e.retired(h) {
		return false
	}
	own := h.entry.epoch.counter
	for by := own + maxSuperseded; by > 0 && by+maxSuperseded > own; by-- {
		if e.keys.has(retirerKey(h.key, by)) {
			return by >= min(found.epoch.counter, own-1)
		}
	}
	return true
}
