package quorum

import (
	"bytes"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// When one member of a cell of three leaves the file, neither of the others could recover from a restart, since that
// takes a merge with both. So each pledges its records to its partner: from then on its word on one counts only once the
// partner has all that it says. The partner's copy then makes it whole after a restart, whatever its disk has lost.
// Pledges are in memory alone, so they serve while one of the two keeps running.
// When the third is back, the pledge is withdrawn. It binds until the partner has answered, which could else restore an older copy.

// pledge is a member's undertaking about one record.
type pledge struct {
	to        cluster.RelayID
	takenBy   uint32 // the partner's boot that is known to have the record
	taken     entry  // the epoch and version of the newest write that it has had
	withdrawn ticket // if it is set, requests from then on withdraw the pledge
	retry     retry
	held      []heldAnswer // oldest first
}

// heldAnswer waits until the partner has taken the copy with this ticket, or a later one.
type heldAnswer struct {
	ticket ticket
	to     *peer
	answer message
}

// partner returns the only other member of a cell of three that is still in the file, or nil.
func (a *acceptor) partner(cell *Cell) *peer {
	if cell.size != minCell || !cell.has(a.config.Self) {
		return nil
	}
	var partner *peer
	for _, member := range cell.Members() {
		if member == a.config.Self || !a.roster.stays(member) {
			continue
		}
		if partner != nil {
			return nil
		}
		partner = a.peers.byID[member]
	}
	return partner
}

// counts reports whether the member has forgotten nothing of a record, and can keep any pledge of it.
func (a *acceptor) counts(rep *replica) bool {
	return rep.doubt == nil && (rep.whole || a.recovered(&rep.cell)) && (rep.pledge == nil || a.roster.stays(rep.pledge.to))
}

// mayBeRestored reports whether a partner may yet make this member whole, now or after another restart.
func (a *acceptor) mayBeRestored(rep *replica) bool {
	if rep.pledge != nil {
		return a.roster.stays(rep.pledge.to)
	}
	p := a.partner(&rep.cell)
	return p != nil && len(p.merge.lanes) > 0
}

// mayLoseTheWay reports whether a record leads to a copy, and could be restored as it was before. A resume follows such
// a lead on any member's word, so it must not be shown.
func (a *acceptor) mayLoseTheWay(rep *replica) bool {
	return rep.entry.hasWay() && a.mayBeRestored(rep) && (rep.pledge == nil || rep.entry.newerThan(&rep.pledge.taken))
}

// vouch sends an answer that a holder will rely on, once it would outlast a restart.
func (a *acceptor) vouch(now mono.Time, rep *replica, to *peer, answer *message) {
	pl := rep.pledge
	if pl == nil {
		a.disk.whenSaved(to, answer)
		return
	}
	held, givenUp := heldAnswer{a.sendPledge(now, rep), to, *answer}, a.tickets.at(now.Add(-Timeout))
	held.answer.entry.value.Data = bytes.Clone(answer.entry.value.Data)
	pl.held = append(slices.DeleteFunc(pl.held, func(old heldAnswer) bool { return old.ticket < givenUp }), held)
}

func (a *acceptor) sendPledge(now mono.Time, rep *replica) ticket {
	m := copyOf(rep)
	m.kind, m.ticket = kindPledge, a.tickets.next(now)
	if rep.pledge.withdrawn != 0 {
		m = message{kind: kindWithdraw, key: rep.key, ticket: m.ticket}
	}
	a.peers.byID[rep.pledge.to].outbox.add(&m)
	return m.ticket
}

// reviewPledges has drivePledges look at the records again.
func (a *acceptor) reviewPledges(now mono.Time) {
	a.pledgesAt = now
	a.timer.driveBy(now)
}

// drivePledges pledges the records that have a partner, withdraws the pledges of those that have none, and returns when it must next be called.
// It first asks whether a partner takes pledges: one to a relay that is down, or of an earlier release, would only silence this member.
func (a *acceptor) drivePledges(now mono.Time) mono.Time {
	if now < a.pledgesAt {
		return a.pledgesAt
	}
	a.pledgesAt = mono.Never
	partners, asked := map[Cell]*peer{}, map[*peer]bool{}
	for rep := range a.replica.all() {
		p, known := partners[rep.cell]
		if !known {
			p = a.partner(&rep.cell)
			partners[rep.cell] = p
		}
		switch pl := rep.pledge; {
		case pl != nil && a.roster.stays(pl.to) && (p == nil || pl.withdrawn != 0):
			if pl.withdrawn == 0 {
				pl.withdrawn, pl.retry = a.tickets.next(now), retry{}
			}
			a.repeatPledge(now, rep)
		case p == nil || pl == nil && rep.unheeded || pl != nil && (pl.to != p.id || pl.takenBy == p.boot) || !a.counts(rep):
		case now >= p.takesPledgesUntil:
			if !asked[p] {
				asked[p], a.pledgesAt = true, min(a.pledgesAt, now.Add(maxTimeout))
				p.outbox.add(&message{kind: kindPledge, ticket: a.tickets.next(now)})
			}
		default:
			if pl == nil {
				rep.pledge = &pledge{to: p.id}
			}
			a.repeatPledge(now, rep)
		}
	}
	return a.pledgesAt
}

func (a *acceptor) repeatPledge(now mono.Time, rep *replica) {
	p := a.peers.byID[rep.pledge.to]
	if rep.pledge.retry.ready(now, p) {
		a.sendPledge(now, rep)
	}
	a.pledgesAt = min(a.pledgesAt, rep.pledge.retry.next(p))
}

// onPledge takes a pledge only from a process that still runs, and so is bound by it, and only one that was sent to this process.
func (a *acceptor) onPledge(now mono.Time, p *peer, h *header, m *message) {
	if h.yourBoot != a.boot || h.boot != p.running {
		p.outbox.add(&message{kind: kindPing, ticket: a.tickets.next(now)})
		return
	}
	switch {
	case m.kind == kindWithdraw:
		if p.withdrawals == nil {
			p.withdrawals = map[uint32]ticket{}
		}
		p.withdrawals[h.boot] = max(p.withdrawals[h.boot], m.ticket)
		if rep := a.replica.get(m.key); rep != nil && rep.pledgedBy == p.id {
			rep.pledgedBy = 0
		}
	case m.ticket < p.withdrawals[h.boot]:
		return
	case m.cell.size > 0:
		rep := a.takeCopy(now, p, m)
		if rep == nil {
			return
		}
		if rep.pledgedBy == 0 && rep.pledge == nil {
			a.reviewPledges(now) // the record may be new here
		}
		rep.pledgedBy = p.id
	}
	p.outbox.add(&message{kind: kindPledged, key: m.key, ticket: m.ticket, entry: entry{epoch: m.entry.epoch, version: m.entry.version}})
}

func (a *acceptor) onPledged(now mono.Time, p *peer, h *header, m *message) {
	if !a.tickets.issued(m.ticket, 0) {
		return
	}
	if now >= p.takesPledgesUntil {
		a.reviewPledges(now)
	}
	p.takesPledgesUntil = max(p.takesPledgesUntil, a.tickets.timeOf(m.ticket).Add(quietSpan))
	rep := a.replica.get(m.key)
	if rep == nil || rep.pledge == nil || rep.pledge.to != p.id {
		return
	}
	pl := rep.pledge
	pl.takenBy = h.boot
	pl.taken.absorb(&m.entry)
	if pl.withdrawn != 0 && m.ticket >= pl.withdrawn {
		rep.pledge = nil
		a.reviewPledges(now) // the third may have left again
	}
	for len(pl.held) > 0 && (pl.held[0].ticket <= m.ticket || rep.pledge == nil) {
		a.disk.whenSaved(pl.held[0].to, &pl.held[0].answer)
		pl.held = pl.held[1:]
	}
}

// restore takes a partner's word that it has all that this member has ever vouched for. The pledge then binds this process too.
func (rep *replica) restore(partner *peer) {
	rep.whole = true
	if rep.pledge == nil {
		rep.pledge = &pledge{to: partner.id}
	}
}
