package quorum

import (
	"bytes"
	"slices"

	"trunkline/internal/config/cluster"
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
func (n *Node) partner(cell *Cell) *peer {
	if cell.size != minCell || !cell.has(n.config.Self) {
		return nil
	}
	var partner *peer
	for _, member := range cell.Members() {
		if member == n.config.Self || !n.stays(member) {
			continue
		}
		if partner != nil {
			return nil
		}
		partner = n.peerByID[member]
	}
	return partner
}

// counts reports whether the member has forgotten nothing of a record, and can keep any pledge of it.
func (n *Node) counts(rep *replica) bool {
	return rep.doubt == nil && (rep.whole || n.recovered(&rep.cell)) && (rep.pledge == nil || n.stays(rep.pledge.to))
}

// mayBeRestored reports whether a partner may yet make this member whole, now or after another restart.
func (n *Node) mayBeRestored(rep *replica) bool {
	if rep.pledge != nil {
		return n.stays(rep.pledge.to)
	}
	p := n.partner(&rep.cell)
	return p != nil && len(p.merge.lanes) > 0
}

// mayLoseTheWay reports whether a record leads to a copy, and could be restored as it was before. A resume follows such
// a lead on any member's word, so it must not be shown.
func (n *Node) mayLoseTheWay(rep *replica) bool {
	return rep.entry.hasWay() && n.mayBeRestored(rep) && (rep.pledge == nil || rep.entry.newerThan(&rep.pledge.taken))
}

// vouch sends an answer that a holder will rely on, once it would outlast a restart.
func (n *Node) vouch(now mono.Time, rep *replica, to *peer, answer *message) {
	pl := rep.pledge
	if pl == nil {
		n.disk.whenSaved(to, answer)
		return
	}
	held, givenUp := heldAnswer{n.sendPledge(now, rep), to, *answer}, n.ticketAt(now.Add(-Timeout))
	held.answer.entry.value.Data = bytes.Clone(answer.entry.value.Data)
	pl.held = append(slices.DeleteFunc(pl.held, func(a heldAnswer) bool { return a.ticket < givenUp }), held)
}

func (n *Node) sendPledge(now mono.Time, rep *replica) ticket {
	m := copyOf(rep)
	m.kind, m.ticket = kindPledge, n.newTicket(now)
	if rep.pledge.withdrawn != 0 {
		m = message{kind: kindWithdraw, key: rep.key, ticket: m.ticket}
	}
	n.peerByID[rep.pledge.to].outbox.add(&m)
	return m.ticket
}

// reviewPledges has drivePledges look at the records again.
func (n *Node) reviewPledges(now mono.Time) {
	n.pledgesAt = now
	n.driveBy(now)
}

// drivePledges pledges the records that have a partner, withdraws the pledges of those that have none, and returns when it must next be called.
// It first asks whether a partner takes pledges: one to a relay that is down, or of an earlier release, would only silence this member.
func (n *Node) drivePledges(now mono.Time) mono.Time {
	if now < n.pledgesAt {
		return n.pledgesAt
	}
	n.pledgesAt = mono.Never
	partners, asked := map[Cell]*peer{}, map[*peer]bool{}
	for rep := range n.replica.all() {
		p, known := partners[rep.cell]
		if !known {
			p = n.partner(&rep.cell)
			partners[rep.cell] = p
		}
		switch pl := rep.pledge; {
		case pl != nil && n.stays(pl.to) && (p == nil || pl.withdrawn != 0):
			if pl.withdrawn == 0 {
				pl.withdrawn, pl.retry = n.newTicket(now), retry{}
			}
			n.repeatPledge(now, rep)
		case p == nil || pl == nil && rep.unheeded || pl != nil && (pl.to != p.id || pl.takenBy == p.boot) || !n.counts(rep):
		case now >= p.takesPledgesUntil:
			if !asked[p] {
				asked[p], n.pledgesAt = true, min(n.pledgesAt, now.Add(maxTimeout))
				p.outbox.add(&message{kind: kindPledge, ticket: n.newTicket(now)})
			}
		default:
			if pl == nil {
				rep.pledge = &pledge{to: p.id}
			}
			n.repeatPledge(now, rep)
		}
	}
	return n.pledgesAt
}

func (n *Node) repeatPledge(now mono.Time, rep *replica) {
	p := n.peerByID[rep.pledge.to]
	if rep.pledge.retry.ready(now, p) {
		n.sendPledge(now, rep)
	}
	n.pledgesAt = min(n.pledgesAt, rep.pledge.retry.next(p))
}

// onPledge takes a pledge only from a process that still runs, and so is bound by it, and only one that was sent to this process.
func (n *Node) onPledge(now mono.Time, p *peer, h *header, m *message) {
	if h.yourBoot != n.boot || h.boot != p.running {
		p.outbox.add(&message{kind: kindPing, ticket: n.newTicket(now)})
		return
	}
	switch {
	case m.kind == kindWithdraw:
		if p.withdrawals == nil {
			p.withdrawals = map[uint32]ticket{}
		}
		p.withdrawals[h.boot] = max(p.withdrawals[h.boot], m.ticket)
		if rep := n.replica.get(m.key); rep != nil && rep.pledgedBy == p.id {
			rep.pledgedBy = 0
		}
	case m.ticket < p.withdrawals[h.boot]:
		return
	case m.cell.size > 0:
		rep := n.takeCopy(now, p, m)
		if rep == nil {
			return
		}
		if rep.pledgedBy == 0 && rep.pledge == nil {
			n.reviewPledges(now) // the record may be new here
		}
		rep.pledgedBy = p.id
	}
	p.outbox.add(&message{kind: kindPledged, key: m.key, ticket: m.ticket, entry: entry{epoch: m.entry.epoch, version: m.entry.version}})
}

func (n *Node) onPledged(now mono.Time, p *peer, h *header, m *message) {
	if !n.issued(m.ticket, 0) {
		return
	}
	if now >= p.takesPledgesUntil {
		n.reviewPledges(now)
	}
	p.takesPledgesUntil = max(p.takesPledgesUntil, n.timeOf(m.ticket).Add(quietSpan))
	rep := n.replica.get(m.key)
	if rep == nil || rep.pledge == nil || rep.pledge.to != p.id {
		return
	}
	pl := rep.pledge
	pl.takenBy = h.boot
	pl.taken.absorb(&m.entry)
	if pl.withdrawn != 0 && m.ticket >= pl.withdrawn {
		rep.pledge = nil
		n.reviewPledges(now) // the third may have left again
	}
	for len(pl.held) > 0 && (pl.held[0].ticket <= m.ticket || rep.pledge == nil) {
		n.disk.whenSaved(pl.held[0].to, &pl.held[0].answer)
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
