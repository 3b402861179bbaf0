package quorum

import (
	"math/bits"
	"slices"

	"trunkline/internal/base/cluster"
)

// A relay that refills its log hears only the relays of its file. One that was out of the file then may come back with
// copies from before the loss, which look like those of a record that the others have never had. So the log lists its
// sources: the relays of whose cells it has had every record. A cell with any other member stays open to doubt.
// Others can vouch for a relay only in the cells of the layout, since they know of no stand-in that they are not in.

// mayHaveLost reports whether this member may once have had a record of a cell that it now lacks.
func (a *acceptor) mayHaveLost(cell *Cell) bool {
	return a.partial || slices.ContainsFunc(cell.Members(), func(member cluster.RelayID) bool { return !a.sources[member] || cell.standsIn() && a.unmerged[member] })
}

// sourcesFor lists the sources in the cells that a peer shares. A partial relay vouches for nothing, and lists none.
func (a *acceptor) sourcesFor(p *peer) []cluster.RelayID {
	if a.partial {
		return nil
	}
	listed := []cluster.RelayID{a.config.Self}
	for i := range a.cells {
		for _, member := range a.cells[i].Members() {
			if a.cells[i].has(p.id) && a.sources[member] && !slices.Contains(listed, member) {
				listed = append(listed, member)
			}
		}
	}
	return listed
}

func (m *merge) noteSources(listed []cluster.RelayID) {
	switch {
	case listed == nil:
	case m.sources == nil:
		m.sources = listed
	default:
		m.sources = slices.DeleteFunc(m.sources, func(id cluster.RelayID) bool { return !slices.Contains(listed, id) })
	}
}

// informed gives a bit for each voucher that had all of a cell among its sources.
func (a *acceptor) informed(cell *Cell) uint8 {
	if cell.standsIn() {
		return 0
	}
	members, _ := a.vouchers(cell)
	for i, member := range cell.Members() {
		m := a.peers.byID[member].merge
		if m != nil && m.sources != nil && slices.ContainsFunc(cell.Members(), func(id cluster.RelayID) bool { return !slices.Contains(m.sources, id) }) {
			members &^= 1 << i
		}
	}
	return members
}

// addSources takes the fellow members that have been merged, or vouched for in every cell, once none of their records is in doubt.
func (a *acceptor) addSources(inDoubt map[cluster.RelayID]bool) {
	for _, p := range a.peers.all {
		switch {
		case inDoubt[p.id]:
		case p.merged() && (!a.sources[p.id] || a.unmerged[p.id]):
			a.sources[p.id], a.disk.compact = true, true
			delete(a.unmerged, p.id)
		case !a.sources[p.id] && a.vouchedFor(p):
			a.sources[p.id], a.unmerged[p.id], a.disk.compact = true, true, true
		}
	}
}

func (a *acceptor) vouchedFor(p *peer) bool {
	shared := slices.DeleteFunc(slices.Clone(a.cells), func(cell Cell) bool { return !cell.has(p.id) })
	return len(shared) > 0 && !slices.ContainsFunc(shared, func(cell Cell) bool { return bits.OnesCount8(a.informed(&cell)) < a.vouchersNeeded(&cell) })
}
