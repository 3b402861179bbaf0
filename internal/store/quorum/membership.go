package quorum

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// A record never leaves its cell. When the cluster changes or the record is void, its holder copies it to a new key in a
// new cell, and hands over to the copy. Both are ordinary records, so there is no joint state to
// recover. It is for the holder's user to tell its client the new key before any later outcome.
// The former record then ends, with a tombstone that leads to the copy.

// Reload takes a changed layout, which has this relay. New records go to its new cell once that has been heard.
func (a *acceptor) Reload(now mono.Time, layout *cluster.Layout) {
	a.config.Layout, a.nextCell, a.cells = layout, CellOf(layout, a.config.Self), nil
	for _, relay := range layout.Relays() {
		if cell := CellOf(layout, relay.ID); cell.has(a.config.Self) {
			a.cells = append(a.cells, cell)
			a.join(now, &cell)
		}
	}
	maps.DeleteFunc(a.roster.absent, func(relay cluster.RelayID, _ bool) bool { return !a.roster.stays(relay) })
	a.reviewPledges(now)
}

// Cell returns the cell that records created here live in.
func (a *acceptor) Cell() Cell {
	if a.peers.heard(&a.standIn) >= a.standIn.majority() {
		return a.standIn
	}
	return a.cell
}

// changeCell waits for relays that are in the file but not started yet, unless the present cell has lost one.
func (a *acceptor) changeCell() {
	if a.cell == a.nextCell {
		return
	}
	heard := a.peers.heard(&a.nextCell)
	if heard == int(a.nextCell.size) || heard >= a.nextCell.majority() && a.roster.depleted(&a.cell) {
		a.cell = a.nextCell
	}
}

// ShouldMove returns a test of whether a holder's record should now be copied to this relay's Cell.
func (pr *proposer) ShouldMove() func(*Holder) bool {
	outgrown := map[Cell]bool{}
	return func(h *Holder) bool {
		if _, judged := outgrown[h.cell]; !judged {
			outgrown[h.cell] = pr.outgrown(&h.cell)
		}
		return h.lost || outgrown[h.cell] || pr.acceptor.canSave && pr.endings.retired(h)
	}
}

// outgrown reports whether the records of a cell would be safer in this relay's own: the cell has a member that is
// no longer in the cluster, is too small to survive a crash, was only for an outage, or would fail with one zone.
func (pr *proposer) outgrown(cell *Cell) bool {
	if *cell == pr.acceptor.cell || pr.roster.depleted(&pr.acceptor.cell) {
		return false
	}
	layout := pr.config.Layout
	return pr.roster.depleted(cell) || pr.roster.mostPresent(&pr.acceptor.cell) &&
		(cell.size < min(minCell, pr.acceptor.cell.size) || cell.standsIn() || pr.roster.leftAbroad(cell) || pr.acceptor.cell.outlastsAZone(layout) && !cell.outlastsAZone(layout))
}

// exposed reports whether a resume could take the holder's record, among some of its members, without meeting its tombstone.
func (pr *proposer) exposed(h *Holder, among func(cluster.RelayID) bool) bool {
	having, lacking := 0, 0
	for i, member := range h.cell.Members() {
		switch {
		case !among(member):
		case h.harmless&(1<<i) != 0:
			having++
		case member != pr.config.Self || h.cell.size >= minCell: // this relay could crash, and recover without it
			lacking++
		}
	}
	onlyCopy := h.cell.size > minCell && having == 1 && lacking >= h.cell.mergeSources() // which a rollback could undo
	return (!h.lost || h.abandoned) && (lacking >= h.cell.readers() || onlyCopy)
}

// Settled returns the holder's latest write and its version, if the record is live and its value is known.
func (h *Holder) Settled() (value Value, version uint64, ok bool) {
	return h.entry.value, h.entry.version, !h.entry.ended && h.closed == nil && h.former == nil && (h.lost || (h.established || h.born != 0) && h.round.rivals == 0)
}

// abandon gives up a claim that cannot end, because the members that it needs have left the file. The holder's own write goes on.
func (pr *proposer) abandon(now mono.Time, h *Holder) {
	c := h.claim
	if c == nil || !h.selfSufficient() || c.rival != (epoch{}) || h.cell.count(pr.roster.stays) == int(h.cell.size) {
		return
	}
	staying, able, silent := 0, 0, false
	for i, member := range h.cell.Members() {
		if pr.roster.stays(member) {
			staying++
			if c.able&(1<<i) != 0 && !pr.peers.byID[member].failing {
				able++
			}
			silent = silent || c.heard&(1<<i) == 0 && h.round.rivals&(1<<i) == 0
		}
	}
	switch waited := now.Sub(c.began) >= Timeout; {
	case able >= h.cell.majority(), staying >= h.cell.majority() && (silent || !waited), silent && !waited:
	case h.led(), c.best.final(): // only a majority, or its bit, can say whether that end holds
	default:
		seenLive := staying >= h.cell.majority() && c.best.liveAt(c.age) // by one of every majority
		pr.goOnAlone(now, h, !seenLive && (!h.established || c.mayMissAnEnd(now)))
	}
}

// Forward ends a record whose latest write its successor has saved. A resume that comes to it is led to the copy: see
// guard. While a resume could still miss that, the successor saves nothing more. Then moved is called.
func (pr *proposer) Forward(now mono.Time, h, successor *Holder, moved func(), done Done) {
	h.forwarding, successor.inUse = true, successor.inUse || h.inUse
	h.successor, h.moved, successor.former = successor, moved, h
	pr.handOverIfSafe(now, h)
	var way Value
	if h.mayHaveEnded {
		way.Data = slices.Clone(guard)
	}
	way.Data = successor.cell.Append(pack.Writer(way.Data).Fixed(successor.key[:]))
	h.endedAt = pr.tickets.next(now)
	pr.endWith(now, h, way, done)
}

// handOverIfSafe does not wait for the tombstone of a record that is not exposed. Its waiting operations succeed by the copy.
func (pr *proposer) handOverIfSafe(now mono.Time, h *Holder) {
	if h.successor == nil || pr.exposed(h, pr.roster.stays) || pr.leavesLastCopies(h) && !pr.retire(now, h) {
		return
	}
	pr.release(h, ErrEnded)
	for len(h.operations) > 0 {
		h.finish(h.operations[0].value, h.operations[0].err)
	}
}

// noteHarmless takes a member's answer to a holder that is being forwarded.
// One that has just started gets a Timeout to recover.
func (pr *proposer) noteHarmless(now mono.Time, h *Holder, p *peer, m *message) {
	unable := m.unsure && (h.inherits || now.Sub(pr.tickets.timeOf(p.bootSeen)) >= Timeout)
	if h.successor != nil && m.ticket >= h.endedAt && (unable || m.counts && m.kind == kindAccepted) {
		h.harmless |= 1 << slices.Index(h.cell.Members(), p.id)
		pr.timer.driveBy(now)
	}
}

// release lets a holder's successor go on if the former record has ended, and else closes it too.
func (pr *proposer) release(h *Holder, why error) {
	successor := h.successor
	if successor == nil {
		return
	}
	h.successor, successor.former = nil, nil
	if !errors.Is(why, ErrEnded) {
		pr.close(successor, why)
	} else if successor.closed == nil {
		h.moved()
		pr.supersedeEarlier(successor)
		pr.timer.driveBy(0)
	}
}

// awaited reports whether a successor needs the holder's tombstone.
func (h *Holder) awaited() bool { return h.successor != nil && h.successor.closed == nil }

// guard comes before the way to a copy that might undo an end, or lack a later write. Only a resume that could have
// gone on alone may take that way.
var guard = make([]byte, len(Key{})+2)

func (e *entry) hasWay() bool { return e.ended && len(e.value.Data) > 0 && !e.lapsed() }

func (e *entry) forwards() bool { return e.hasWay() && !bytes.HasPrefix(e.value.Data, guard) }

// led reports whether a resume has come upon the way to a copy of its record, and may take it.
func (h *Holder) led() bool {
	c := h.claim
	return c.held == (epoch{}) && (c.best.forwards() || c.best.hasWay() && h.attended() && h.selfSufficient()) && !h.forwarding
}

// pave reports whether every other resume must meet the way too. Until then the claim's requests carry it to the members.
func (pr *proposer) pave(now mono.Time, h *Holder) bool {
	c := h.claim
	lacking := h.cell.count(func(member cluster.RelayID) bool {
		return pr.roster.stays(member) && c.closed&(1<<slices.Index(h.cell.Members(), member)) == 0
	})
	if !c.paves {
		c.paves = true
		pr.ask(now, h)
	}
	return lacking < h.cell.readers()
}

// follow has a resume claim the copy that its record was handed over to, once the way is paved.
func (pr *proposer) follow(now mono.Time, h *Holder) {
	if !pr.pave(now, h) {
		return
	}
	r := pack.NewReader(bytes.TrimPrefix(h.claim.best.value.Data, guard))
	key, cell := readKey(&r), ReadCell(&r)
	if !r.OK() {
		pr.close(h, ErrEnded)
		return
	}
	if !h.claim.best.forwards() {
		h.AtLeast(h.entry.value.Rank)
	}
	if h.seated {
		pr.holders.remove(h.key)
	}
	h.key, h.cell, h.seated = key, cell, false
	h.entry.epoch, h.claim, h.round = pr.outbid(epoch{counter: h.entry.epoch.counter}), &claim{began: now, confirmed: h.claim.confirmed}, round{}
	pr.ask(now, h)
	h.events.Followed(key, cell)
	pr.seatClaim(now, h)
}
