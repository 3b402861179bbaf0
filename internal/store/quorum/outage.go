package quorum

import (
	"math"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

// No relay can tell a cut from a death, so each side of one acts as if the other were dead.
//
//   - While most of its own cell is absent, a relay creates records in a stand-in: a cell of relays that are present.
//   - A holder whose cell stays out of reach copies its own value to a new key, and does not wait for the tombstone.
//
// A record is still read and written only by a majority of its one cell. So each key gives its last acknowledged value,
// or none. The former key can give an older one beyond the cut, until that side has the tombstone or the retired bit.

// giveUpAfter is how long a relay is absent before holders do without it. A restart or a trunk's handover is shorter.
const giveUpAfter = 5 * time.Second

// These take the place of a layout's epoch in a cell's Membership, which tokens of every release carry.
const (
	standInEpoch = math.MaxUint32 - iota
	copyEpoch    // see CellForCopies
)

// CellForCopies is Cell for a record that moves. That one moves again with a client that goes home to another region.
func (n *Node) CellForCopies() Cell {
	cell := n.Cell()
	cell.Membership = max(cell.Membership, copyEpoch)
	return cell
}

// leftAbroad reports whether a cell is that of a copy that another region has made.
func (n *Node) leftAbroad(cell *Cell) bool {
	maker, _ := n.config.Layout.Find(cell.members[0])
	self, _ := n.config.Layout.Find(n.config.Self)
	return cell.Membership == copyEpoch && maker.Region != self.Region
}

func (c *Cell) standsIn() bool { return c.Membership == standInEpoch }

// chooseStandIn looks in the nearest regions first. It joins no two regions in a new cell, since their ages may differ.
// A relay that has just started gives its own cell time to appear.
func (n *Node) chooseStandIn(now mono.Time) {
	n.standIn = Cell{}
	if n.mostPresent(&n.cell) || now.Sub(n.started) < reachSpan {
		return
	}
	layout := n.config.Layout
	self, _ := layout.Find(n.config.Self)
	for _, region := range layout.Nearest(self.Region) {
		present := cluster.Spread(cluster.ActiveOf(n.presentIn(layout.Regions[region])), self.ID)
		if len(present) == 0 {
			continue
		}
		cell := CellOf(layout, present[0].ID)
		if !n.mostPresent(&cell) {
			cell = Cell{}
			cell.fill(present, MaxCell)
		}
		if cell.size > 1 {
			n.standIn, n.standIn.Membership = cell, standInEpoch
			break
		}
	}
	if n.standIn.has(self.ID) {
		n.join(now, &n.standIn)
	}
}

func (n *Node) mostPresent(cell *Cell) bool {
	return cell.count(func(member cluster.RelayID) bool { return n.present(member) && n.stays(member) }) >= cell.majority()
}

// gone reports whether holders do without a relay. One that cannot save, or has only just begun to, gives up no absent one.
func (n *Node) gone(now mono.Time, relay cluster.RelayID) bool {
	if since, absent := n.absent[relay]; absent && n.canSave && now.Sub(since) >= giveUpAfter && now.Sub(n.unableAt) >= reachSpan {
		return true
	}
	return !n.stays(relay)
}

func (n *Node) goneFrom(now mono.Time, cell *Cell) int {
	return cell.count(func(member cluster.RelayID) bool { return n.gone(now, member) })
}

// unsaved reports whether the holder has created its record, and has had nothing acknowledged.
func (h *Holder) unsaved() bool { return h.born != 0 && !h.established }

// stranded reports whether a holder needs a cell in reach. One that has nothing to lose does not wait for giveUpAfter.
func (n *Node) stranded(now mono.Time, h *Holder) bool {
	if len(n.absent) == 0 {
		return false
	}
	gone := n.goneFrom(now, &h.cell)
	stuck := h.active && now.Sub(max(h.round.waitsSince, h.confirmed)) >= giveUpAfter // the rest may be unable to recover
	return gone >= h.cell.Witnesses() || gone > 0 && stuck || h.unsaved() && !n.mostPresent(&h.cell) && n.Cell() != h.cell
}

// retiredKey is the one whose ended bit says that a record has been copied behind its cell's back.
func retiredKey(key Key) Key {
	key[len(key)-1] ^= 1
	return key
}

func (n *Node) retired(h *Holder) bool { return n.ended.has(retiredKey(h.key)) }
