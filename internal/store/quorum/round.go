package quorum

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// aloneAfter is when one member of a pair answers a read without the other.
const aloneAfter = 500 * time.Millisecond

// round is a holder's exchange with its cell in one phase.
type round struct {
	began      ticket    // answers to earlier requests belong to another phase
	since      ticket    // the holder is at rest once a majority has answered a request from then on
	floor      ticket    // answers to earlier requests may have been forgotten by a restart
	rivals     uint8     // a bit for each member that has promised a higher epoch
	rival      epoch     // the highest of those
	strangers  uint8     // a bit for each member that does not know the record
	waitsSince mono.Time // when the holder last had something to send after a rest, or met a new rival
	votes      [MaxCell]vote
}

type vote struct {
	sent, answered ticket
	retry          retry
}

// reached returns the latest ticket that this many members have answered, or zero.
func (r *round) reached(members int) ticket {
	var answered [MaxCell]ticket
	for i, vote := range r.votes {
		if vote.answered >= r.floor {
			answered[i] = vote.answered
		}
	}
	slices.Sort(answered[:])
	return answered[MaxCell-members]
}

// ask has the holder's present state sent to its cell.
func (n *Node) ask(now mono.Time, h *Holder) {
	h.round.since = n.newTicket(now)
	if h.round.began == 0 {
		h.round.began = h.round.since
	}
	if !h.active {
		h.active, h.round.waitsSince = true, now
		n.active = append(n.active, h)
	}
	n.driveBy(now)
}

func (h *Holder) resting(votes int) bool {
	return h.claim == nil && h.round.reached(votes) >= h.round.since
}

func (n *Node) driveHolders(now mono.Time) mono.Time {
	next := mono.Never
	n.active = slices.DeleteFunc(n.active, func(h *Holder) bool {
		if h.closed != nil || h.resting(n.votesNeeded(&h.cell)) {
			h.active = false
			if h.detached {
				n.close(h, ErrNoQuorum)
			}
			return true
		}
		next = min(next, n.expire(now, h))
		if h.closed == nil && h.seated && !h.lost && h.former == nil {
			next = min(next, n.request(now, h))
		}
		return false
	})
	return next
}

// expire does what is due by the clock, and returns when more will be.
func (n *Node) expire(now mono.Time, h *Holder) mono.Time {
	n.handOverIfSafe(now, h)
	n.contest(now, h)
	if h.claim != nil && h.claim.postponed && h.round.reached(n.votesNeeded(&h.cell)) != 0 {
		n.adopt(now, h)
	}
	seekAt := n.inherit(now, h)
	n.abandon(now, h)
	next := min(seekAt, n.reclaim(now, h), n.settleOverdue(now, h), now.Add(maxTimeout))
	// After a whole lease with no majority, the record may have ended and been forgotten. Writing
	// would revive it, so the holder reads first.
	lapsed := now.Sub(h.confirmed) > Lease || h.heir != nil && h.heir.closed != nil
	if lapsed && len(h.operations) == 0 && (h.detached || h.leaving) && !h.awaited() {
		n.close(h, ErrNoQuorum)
	} else if lapsed && h.claim == nil && !h.lost {
		n.startClaim(now, h)
	}
	if h.claim != nil && h.closed == nil {
		if guess := h.claim.began.Add(guessAfter); now < guess {
			return min(next, guess)
		}
		h.offer()
		if n.led(h) { // the former cell may have no majority any more
			n.follow(now, h)
		}
	}
	return next
}

// settleOverdue finishes the operations that can wait for a majority no longer, and returns when the next cannot.
func (n *Node) settleOverdue(now mono.Time, h *Holder) mono.Time {
	for len(h.operations) > 0 {
		op := &h.operations[0]
		due := op.began.Add(n.patience(now, h))
		value, known := n.readAlone(h, op)
		if known {
			due = min(due, op.began.Add(aloneAfter))
		}
		switch {
		case now < due:
			return due
		case known:
			h.finish(value, nil)
		default:
			h.refused = h.refused || h.claim != nil
			h.finish(Value{}, ErrNoQuorum) // a rival on a minority may have been abandoned, and proves nothing
		}
	}
	return mono.Never
}

// readAlone gives the outcome of a read in a cell of two with one member out. Both have every acknowledged write, so
// the last value that they are known to share is that one, or a later one. A value that the other may lack is never
// given, since the other could answer the next resume.
func (n *Node) readAlone(h *Holder, op *operation) (value Value, known bool) {
	if h.cell.size != 2 || op.verb != read || n.retired(h) || op.err != nil || h.round.rivals != 0 || h.round.reached(1) < max(op.since, h.round.began) {
		return Value{}, false
	}
	if h.established {
		return h.saved, true
	}
	rep := n.replica.get(h.key)
	if c := h.claim; rep == nil || rep.shared == nil || h.born != 0 || c != nil && !c.best.liveAt(c.age) {
		return Value{}, false
	}
	return *rep.shared, rep.shared.Rank >= h.floor
}

// request sends what is due to the members that have not answered, and returns when more will be.
func (n *Node) request(now mono.Time, h *Holder) mono.Time {
	next, wanted := mono.Never, max(h.round.since, h.round.floor)
	spared, until := n.spared(now, h)
	if spared != 0 {
		next = until
	}
	for i, member := range h.cell.Members() {
		vote := &h.round.votes[i]
		if vote.answered >= wanted || spared&(1<<i) != 0 {
			continue
		}
		p := n.peer(now, member)
		if vote.sent < wanted {
			vote.retry = retry{}
		}
		if vote.retry.ready(now, p) {
			vote.sent = n.newTicket(now)
			m := message{kind: kindPrepare, key: h.key, ticket: vote.sent, cell: h.cell, promised: h.entry.epoch, able: true}
			if h.claim != nil || h.decided {
				m.name, m.last = h.name, h.decided
			}
			if h.claim == nil {
				m.kind, m.promised, m.entry, m.fresh = kindAccept, epoch{}, h.entry, p.bootSeen != 0 && p.bootSeen < h.born
				m.claimed = !h.cell.has(n.config.Self) && p.bootSeen < h.round.began
				m.entry.expires = n.ageOfPeer(now, p) + ageOf(Lease)
			}
			p.outbox.add(&m)
		}
		next = min(next, vote.retry.next(p))
	}
	return next
}

// ageOfPeer estimates a peer's age. A fellow member's is at least ours, once it has our packet.
func (n *Node) ageOfPeer(now mono.Time, p *peer) age {
	if p.merge != nil || p.id == n.config.Self {
		return n.age(now)
	}
	return p.ageAt(now)
}

func (n *Node) onAnswer(now mono.Time, p *peer, from *header, m *message) {
	if !n.issued(m.ticket, 0) {
		return
	}
	p.measure(now.Sub(n.timeOf(m.ticket)))
	p.answeredAt = max(p.answeredAt, n.timeOf(m.ticket))
	h := n.holders.get(m.key)
	if h == nil || !h.active || m.ticket < h.round.began || (m.kind == kindPromised) != (h.claim != nil) {
		return
	}
	member := slices.Index(h.cell.Members(), p.id)
	if member < 0 {
		return
	}
	if h.cell.size == 2 {
		n.noteShared(n.replica.get(m.key), p, &m.entry)
	}
	n.noteHarmless(now, h, p, m)
	if m.last {
		n.setBit(h.name)
	}
	n.heedBits(h)
	if h.closed != nil {
		return
	}
	if m.kind == kindUnknown {
		h.round.strangers |= 1 << member
	}
	if c := h.claim; c != nil {
		c.heard, c.unsure, c.able = c.heard|1<<member, c.unsure&^(1<<member), c.able&^(1<<member)
		if m.counts || m.able {
			c.able |= 1 << member
		}
		if m.unsure {
			c.unsure |= 1 << member
		}
		c.inherited.notePromise(member, m)
		c.best.absorb(&m.entry)
		c.age, c.horizon = max(c.age, from.age), max(c.horizon, horizonOf(from, m))
		n.driveBy(c.began.Add(guessAfter))
	}
	if !m.counts {
		return
	}
	// A member that answered, restarted, and recovered from p before p had the request, has forgotten
	// it. So only requests count that were sent after p last served a recovery. Halving allows for
	// clocks that run at different rates.
	if floor := n.ticketAt(now.Add(-from.settled.duration() / 2)); floor > h.round.floor {
		h.round.floor = floor
		if floor > h.round.since {
			n.driveBy(now)
		}
	}
	vote := &h.round.votes[member]
	if h.claim != nil && m.ticket > vote.answered {
		h.claim.promises[member], h.claim.ages[member] = entry{}, from.age
		h.claim.promises[member].absorb(&m.entry)
	}
	vote.answered = max(vote.answered, m.ticket)
	if reached := h.round.reached(n.votesNeeded(&h.cell)); reached != 0 {
		n.confirm(now, h, reached)
	} else if h.cell.size == 2 && len(h.operations) > 0 {
		n.driveBy(h.operations[0].began.Add(aloneAfter))
	}
}

// confirm acts on a majority's answers to requests from reached on.
func (n *Node) confirm(now mono.Time, h *Holder, reached ticket) {
	h.confirmed = max(h.confirmed, n.timeOf(reached))
	if h.claim != nil {
		n.adopt(now, h)
		return
	}
	for len(h.operations) > 0 && h.operations[0].since <= reached && (!h.undecided() || !h.operations[0].tellsEnd()) {
		n.noteSaved(h, h.operations[0].value)
		h.finish(h.saved, h.operations[0].err)
	}
	if reached < h.round.since {
		return
	}
	switch {
	case h.undecided():
		n.decide(now, h)
	case h.entry.ended:
		n.close(h, ErrEnded)
	default:
		n.noteSaved(h, h.entry.value)
	}
	n.driveBy(now)
}

func (n *Node) noteSaved(h *Holder, value Value) {
	h.saved, h.established = value, true
	h.AtLeast(value.Rank)
	if h.outdates != 0 {
		n.setBit(outdatedKey(h.key, h.outdates))
		h.outdates = 0
	}
	if h.cell.size == 2 {
		n.replica.get(h.key).share(value)
	}
}
