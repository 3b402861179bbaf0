package quorum

import (
	"math"
	"math/bits"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// A relay that starts with no log may have lost one. It is then partial: of each record it is unsure, and neither
// counts nor saves it, until members that are sure have vouched for it, enough to include one of every majority.
// If all members have been heard and too few are sure, an acknowledged write may be gone. The record is then
// void: it can only end, so no resume finds an older value. A holder that is alive copies it to a new key.

// voidEntry replaces any write.
var voidEntry = entry{epoch: epoch{math.MaxUint32, math.MaxUint64}, ended: true}

func (e *entry) void() bool { return e.epoch == voidEntry.epoch }

// partialKey is that of the empty record which marks the log of a partial relay.
var partialKey Key

// doubt is what a partial relay knows of a record that it is unsure of.
type doubt struct {
	pulled   bool   // another member had it, so it may be older than the loss
	declared bool   // this member has said that it is unsure
	sure     uint8  // a bit for each member that has shown a copy of which it is sure
	unsure   uint8  // and for each that has declared that it is not
	recount  ticket // set once all have answered: they are asked again, so that their doubts are known to overlap
}

// meetVoid keeps a guarded way, when that is to be merged with a void write. It returns the news to merge.
func (rep *replica) meetVoid(news *record) *record {
	other := news
	if news.entry.void() {
		other = &rep.record
	}
	if e := &other.entry; e.hasWay() && !e.forwards() {
		kept := *news
		kept.entry = voidEntry
		kept.entry.version, kept.entry.value = uint64(e.epoch.counter), Value{Data: slices.Clone(e.value.Data)}
		if news.entry.newerThan(&kept.entry) {
			return news
		}
		return &kept
	}
	return news
}

// takeCopy merges another member's copy of a record.
func (a *acceptor) takeCopy(now mono.Time, from *peer, m *message) *replica {
	member := slices.Index(m.cell.Members(), from.id)
	switch {
	case m.entry.isNote():
		a.endings.takeNote(from, m.record())
		return nil
	case member < 0 || !m.cell.has(a.config.Self) || m.keep < a.horizon:
		return nil
	}
	rep := a.store(now, m.record())
	a.noteShared(rep, from, &m.entry)
	if d := rep.doubt; d != nil {
		d.pulled = true
		if !m.unsure {
			d.sure |= 1 << member
		} else if m.ticket > d.recount {
			d.unsure |= 1 << member
		}
	}
	return rep
}

// vouchers gives a bit for each member that was not partial when it was merged, and reports whether all others have been merged.
func (a *acceptor) vouchers(cell *Cell) (members uint8, allMerged bool) {
	allMerged = true
	for i, member := range cell.Members() {
		switch m := a.peers.byID[member].merge; {
		case m == nil:
		case len(m.lanes) > 0:
			allMerged = false
		case !m.partial:
			members |= 1 << i
		}
	}
	return members, allMerged
}

// vouchersOf gives a bit for each member that is sure of a record, or that it has none. Whoever was told that this member
// is unsure may void the record, so from then on it goes only by what the others say anew.
func (a *acceptor) vouchersOf(rep *replica) uint8 {
	if rep.doubt.declared {
		return rep.doubt.sure
	}
	return rep.doubt.sure | a.informed(&rep.cell)
}

// resolve ends the doubt about a record, if that can be done yet.
func (a *acceptor) resolve(now mono.Time, rep *replica) {
	d := rep.doubt
	if d == nil {
		return
	}
	sure := a.vouchersOf(rep)
	_, allMerged := a.vouchers(&rep.cell)
	switch {
	case rep.whole && !d.declared, allMerged && !d.pulled, bits.OnesCount8(sure) >= a.vouchersNeeded(&rep.cell):
	case bits.OnesCount8(sure|d.unsure) < int(rep.cell.size)-1:
		return
	case d.recount == 0 && d.unsure&^sure != 0:
		d.recount, d.unsure = a.tickets.next(now), 0
		return
	default:
		a.storeIn(now, rep, &record{key: rep.key, cell: rep.cell, keep: a.age(now) + ageOf(Retention), entry: voidEntry})
	}
	rep.doubt = nil
	a.disk.mark(rep)
}

// driveDoubts asks about each record that the merges have left in doubt: a member may have become sure of it since its
// page. It returns when it must next be called.
func (a *acceptor) driveDoubts(now mono.Time) mono.Time {
	if !a.partial && !a.doubting {
		return mono.Never
	}
	if now < a.doubtsAt {
		return a.doubtsAt
	}
	a.doubtsAt = now.Add(firstTimeout)
	a.resolveAll(now)
	for rep := range a.replica.all() {
		if rep.doubt == nil {
			continue
		}
		due, allMerged := a.vouchers(&rep.cell)
		if allMerged || rep.doubt.declared {
			due = math.MaxUint8
		}
		due &^= a.vouchersOf(rep) | rep.doubt.unsure
		for i, member := range rep.cell.Members() {
			if p := a.peers.byID[member]; member != a.config.Self && due&(1<<i) != 0 && p.admit(now) {
				p.outbox.add(&message{kind: kindAsk, key: rep.key, ticket: a.tickets.next(now), cell: rep.cell})
			}
		}
	}
	return a.doubtsAt
}

func (a *acceptor) onAsk(now mono.Time, p *peer, m *message) {
	if !m.cell.has(a.config.Self) {
		return
	}
	rep := a.store(now, &record{key: m.key, cell: m.cell, keep: a.age(now) + ageOf(Lease)})
	a.resolve(now, rep)
	if rep.doubt != nil && !rep.doubt.declared {
		rep.doubt = &doubt{pulled: true, declared: true}
	}
	answer := copyOf(rep)
	answer.ticket = m.ticket
	p.outbox.add(&answer)
}

func (a *acceptor) onCopy(now mono.Time, p *peer, m *message) {
	if !a.tickets.issued(m.ticket, 0) {
		return
	}
	if rep := a.takeCopy(now, p, m); rep != nil {
		a.resolve(now, rep)
	}
}

// resolveAll ends the doubts that can be ended.
func (a *acceptor) resolveAll(now mono.Time) {
	inDoubt, unmarked := map[cluster.RelayID]bool{}, false
	a.doubts = false
	for rep := range a.replica.all() {
		a.resolve(now, rep)
		if rep.doubt == nil {
			continue
		}
		a.doubts = a.doubts || a.canBeVouchedFor(rep)
		marked := rep.cell.count(a.marksDoubt) > 0
		unmarked = unmarked || !marked
		for _, member := range rep.cell.Members() {
			if !marked || a.marksDoubt(member) {
				inDoubt[member] = true
			}
		}
	}
	a.doubting = len(inDoubt) > 0
	if a.partial && !unmarked && !a.doubts && !slices.ContainsFunc(a.cells, a.lacksVouchers) {
		a.partial, a.disk.compact = false, true
	}
	if !a.partial {
		a.addSources(inDoubt)
	}
}

// marksDoubt reports whether a member has left the file, and is no source. That keeps its cells in doubt through
// restarts, so this relay need not stay partial for them, and count as a lost disk in all others.
func (a *acceptor) marksDoubt(member cluster.RelayID) bool {
	return !a.roster.stays(member) && !a.sources[member]
}

func (a *acceptor) lacksVouchers(cell Cell) bool {
	sure, allMerged := a.vouchers(&cell)
	return !allMerged && bits.OnesCount8(sure) < a.vouchersNeeded(&cell)
}

// canBeVouchedFor is false if a member has left the file, and too few others may be sure. Such a doubt lasts as long as its record.
func (a *acceptor) canBeVouchedFor(rep *replica) bool {
	able, _ := a.vouchers(&rep.cell)
	able = able&^rep.doubt.unsure | a.vouchersOf(rep)
	for i, member := range rep.cell.Members() {
		if !a.roster.stays(member) {
			able &^= 1 << i
		} else if member != a.config.Self && !a.peers.byID[member].merged() {
			able |= 1 << i
		}
	}
	return rep.cell.count(a.roster.stays) == int(rep.cell.size) || bits.OnesCount8(able) >= a.vouchersNeeded(&rep.cell)
}

// Lost reports whether the holder's record can take no more writes. Its latest write is then only in its memory.
func (h *Holder) Lost() bool { return h.lost }

// noteVoid tells a holder, once, that its record is void. One that has not read it yet will find that out.
func (h *Holder) noteVoid() {
	if !h.lost && h.claim == nil && !h.entry.ended {
		h.lose(true)
	}
}

func (h *Holder) lose(mayHaveEnded bool) {
	h.lost, h.mayHaveEnded = true, mayHaveEnded
	h.events.Lost()
}

// renewWith has the holders of a member's records learn at once whether those are void.
func (pr *proposer) renewWith(now mono.Time, member *peer) {
	for h := range pr.holders.all() {
		if h.cell.has(member.id) && h.claim == nil {
			pr.ask(now, h)
		}
	}
}
