package quorum

import (
	"slices"

	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

// A record never leaves its cell. When the cluster changes or the record is void, its holder copies it to a new key in a
// new cell, and hands over to the copy. Both are ordinary records, so there is no joint state to
// recover. It is for the holder's user to tell its client the new key before any later outcome.

// Reload takes a changed layout, which has this relay. New records go to its new cell once that has been heard.
func (n *Node) Reload(now mono.Time, layout *cluster.Layout) {
	n.config.Layout, n.nextCell, n.cells = layout, CellOf(layout, n.config.Self), nil
	for _, relay := range layout.Relays() {
		if cell := CellOf(layout, relay.ID); cell.has(n.config.Self) {
			n.cells = append(n.cells, cell)
			n.join(now, &cell)
		}
	}
}

// changeCell waits for relays that are in the file but not started yet, unless the present cell has lost one.
func (n *Node) changeCell() {
	if n.cell == n.nextCell {
		return
	}
	heard := n.heard(&n.nextCell)
	if heard == int(n.nextCell.size) || heard >= n.nextCell.majority() && n.depleted(&n.cell) {
		n.cell = n.nextCell
	}
}

func (n *Node) depleted(cell *Cell) bool {
	return slices.ContainsFunc(cell.Members(), func(member cluster.RelayID) bool {
		_, stays := n.config.Layout.Find(member)
		return !stays
	})
}

// Outgrown reports whether the records of a cell would be safer in this relay's: the cell has
// a member that is no longer in the cluster, or is too small to survive a crash.
func (n *Node) Outgrown(cell Cell) bool {
	return (n.depleted(&cell) || cell.size < min(minCell, n.cell.size)) && !n.depleted(&n.cell)
}

// Settled returns the holder's latest write and its version, if the record is live and its value is known.
func (h *Holder) Settled() (value Value, version uint64, ok bool) {
	return h.entry.value, h.entry.version, !h.entry.ended && h.closed == nil && (h.lost || h.established && h.round.rivals == 0)
}

// HandOver says that a copy of the holder's latest write is saved. Its waiting operations succeed by that.
func (h *Holder) HandOver() {
	for len(h.operations) > 0 {
		h.finish(h.operations[0].value, h.operations[0].err)
	}
}
