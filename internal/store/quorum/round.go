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
func (pr *proposer) ask(now mono.Time, h *Holder) {
	h.round.since = pr.tickets.next(now)
	if h.round.began == 0 {
		h.round.began = h.round.since
	}
	if !h.active {
		h.active, h.round.waitsSince = true, now
		pr.active = append(pr.active, h)
	}
	pr.timer.driveBy(now)
}

func (h *Holder) resting(votes int) bool {
	return h.claim == nil && h.round.reached(votes) >= h.round.since
}

func (pr *proposer) driveHolders(now mono.Time) mono.Time {
	next := mono.Never
	pr.active = slices.DeleteFunc(pr.active, func(h *Holder) bool {
		if h.closed != nil || h.resting(pr.votesNeeded(&h.cell)) {
			h.active = false
			if h.detached {
				pr.close(h, ErrNoQuorum)
			}
			return true
		}
		next = min(next, pr.expire(now, h))
		if h.closed == nil && h.seated && !h.lost && h.former == nil {
			next = min(next, pr.request(now, h))
		}
		return false
	})
	return next
}

// expire does what is due by the clock, and returns when more will be.
func (pr *proposer) expire(now mono.Time, h *Holder) mono.Time {
	pr.handOverIfSafe(now, h)
	pr.contest(now, h)
	if h.claim != nil && h.claim.postponed && h.round.reached(pr.votesNeeded(&h.cell)) != 0 {
		pr.adopt(now, h)
	}
	seekAt := pr.inherit(now, h)
	pr.abandon(now, h)
	next := min(seekAt, pr.reclaim(now, h), pr.settleOverdue(now, h), now.Add(maxTimeout))
	// After a whole lease with no majority, the record may have ended and been forgotten. Writing
	// would revive it, so the holder reads first.
	lapsed := now.Sub(h.confirmed) > Lease
	if lapsed && len(h.operations) == 0 && (h.detached || h.leaving) && !h.awaited() {
		pr.close(h, ErrNoQuorum)
	} else if lapsed && h.claim == nil && !h.lost {
		pr.startClaim(now, h)
	}
	if h.claim != nil && h.closed == nil {
		if guess := h.claim.began.Add(guessAfter); now < guess {
			return min(next, guess)
		}
		h.offer()
		if h.led() { // the former cell may have no majority any more
			pr.follow(now, h)
		}
	}
	return next
}

// settleOverdue finishes the operations that can wait for a majority no longer, and returns when the next cannot.
func (pr *proposer) settleOverdue(now mono.Time, h *Holder) mono.Time {
	for len(h.operations) > 0 {
		op := &h.operations[0]
		due := op.began.Add(pr.patience(now, h))
		value, known := pr.readAlone(h, op)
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
func (pr *proposer) readAlone(h *Holder, op *operation) (value Value, known bool) {
	if h.cell.size != 2 || op.verb != read || pr.endings.retired(h) || op.err != nil || h.round.rivals != 0 || h.round.reached(1) < max(op.since, h.round.began) {
		return Value{}, false
	}
	if h.established {
		return h.saved, true
	}
	rep := pr.acceptor.replica.get(h.key)
	if c := h.claim; rep == nil || rep.shared == nil || h.born != 0 || c != nil && !c.best.liveAt(c.age) {
		return Value{}, false
	}
	return *rep.shared, rep.shared.Rank >= h.floor
}

// request sends what is due to the members that have not answered, and returns when more will be.
func (pr *proposer) request(now mono.Time, h *Holder) mono.Time {
	next, wanted := mono.Never, max(h.round.since, h.round.floor)
	spared, until := pr.spared(now, h)
	if spared != 0 {
		next = until
	}
	for i, member := range h.cell.Members() {
		vote := &h.round.votes[i]
		if vote.answered >= wanted || spared&(1<<i) != 0 {
			continue
		}
		p := pr.peers.get(now, member)
		if vote.sent < wanted {
			vote.retry = retry{}
		}
		if vote.retry.ready(now, p) {
			vote.sent = pr.tickets.next(now)
			m := message{kind: kindPrepare, key: h.key, ticket: vote.sent, cell: h.cell, promised: h.entry.epoch, able: true}
			if h.claim != nil || h.decided {
				m.name, m.last = h.name, h.decided
			}
			if h.claim == nil {
				m.kind, m.promised, m.entry, m.fresh = kindAccept, epoch{}, h.entry, p.bootSeen != 0 && p.bootSeen < h.born
				m.claimed = !h.cell.has(pr.config.Self) && p.bootSeen < h.round.began
				m.entry.expires = pr.ageOfPeer(now, p) + ageOf(Lease)
			} else if h.claim.paves && h.claim.best.hasWay() {
				m.entry, m.entry.expires = h.claim.best, 0
			}
			p.outbox.add(&m)
		}
		next = min(next, vote.retry.next(p))
	}
	return next
}

// ageOfPeer estimates a peer's age. A fellow member's is at least ours, once it has our packet.
func (pr *proposer) ageOfPeer(now mono.Time, p *peer) age {
	if p.merge != nil || p.id == pr.config.Self {
		return pr.acceptor.age(now)
	}
	return p.ageAt(now)
}

func (pr *proposer) onAnswer(now mono.Time, p *peer, from *header, m *message) {
	if !pr.tickets.issued(m.ticket, 0) {
		return
	}
	p.measure(now.Sub(pr.tickets.timeOf(m.ticket)))
	p.answeredAt = max(p.answeredAt, pr.tickets.timeOf(m.ticket))
	h := pr.holders.get(m.key)
	if h == nil || !h.active || m.ticket < h.round.began || (m.kind == kindPromised) != (h.claim != nil) {
		return
	}
	member := slices.Index(h.cell.Members(), p.id)
	if member < 0 {
		return
	}
	if h.cell.size == 2 {
		pr.acceptor.noteShared(pr.acceptor.replica.get(m.key), p, &m.entry)
	}
	pr.noteHarmless(now, h, p, m)
	if m.last {
		pr.endings.setBit(h.name)
	}
	pr.heedBits(h)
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
		if m.entry.ended {
			c.closed |= 1 << member
		}
		c.inherited.notePromise(member, m)
		c.best.absorb(&m.entry)
		c.age, c.horizon = max(c.age, from.age), max(c.horizon, horizonOf(from, m))
		pr.timer.driveBy(c.began.Add(guessAfter))
	}
	if !m.counts {
		return
	}
	// A member that answered, restarted, and recovered from p before p had the request, has forgotten
	// it. So only requests count that were sent after p last served a recovery. Halving allows for
	// clocks that run at different rates.
	if floor := pr.tickets.at(now.Add(-from.settled.duration() / 2)); floor > h.round.floor {
		h.round.floor = floor
		if floor > h.round.since {
			pr.timer.driveBy(now)
		}
	}
	vote := &h.round.votes[member]
	if h.claim != nil && m.ticket > vote.answered {
		h.claim.promises[member], h.claim.ages[member] = entry{}, from.age
		h.claim.promises[member].absorb(&m.entry)
	}
	vote.answered = max(vote.answered, m.ticket)
	if reached := h.round.reached(pr.votesNeeded(&h.cell)); reached != 0 {
		pr.confirm(now, h, reached)
	} else if h.cell.size == 2 && len(h.operations) > 0 {
		pr.timer.driveBy(h.operations[0].began.Add(aloneAfter))
	}
}

// confirm acts on a majority's answers to requests from reached on.
func (pr *proposer) confirm(now mono.Time, h *Holder, reached ticket) {
	h.confirmed = max(h.confirmed, pr.tickets.timeOf(reached))
	if h.claim != nil {
		pr.adopt(now, h)
		return
	}
	for len(h.operations) > 0 && h.operations[0].since <= reached && (!h.undecided() || !h.operations[0].tellsEnd()) {
		pr.noteSaved(h, h.operations[0].value)
		h.finish(h.saved, h.operations[0].err)
	}
	if reached < h.round.since {
		return
	}
	switch {
	case h.undecided():
		pr.decide(now, h)
	case h.entry.ended:
		pr.close(h, ErrEnded)
	default:
		pr.noteSaved(h, h.entry.value)
	}
	pr.timer.driveBy(now)
}

func (pr *proposer) noteSaved(h *Holder, value Value) {
	h.saved, h.established = value, true
	h.AtLeast(value.Rank)
	if h.outdates != 0 {
		pr.endings.setBit(outdatedKey(h.key, h.outdates))
		h.outdates = 0
	}
	if h.cell.size == 2 {
		pr.acceptor.replica.get(h.key).share(value)
	}
}
