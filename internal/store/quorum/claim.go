package quorum

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// guessAfter is how long a resume waits for a majority before it offers the best that it has found.
const guessAfter = 200 * time.Millisecond

// blindTimeout is the Timeout of a resume that has found nothing, and has heard every member that a path leads to: too few.
// Its client has no media until it is refused and restates its view, and must play again within three seconds.
const blindTimeout = time.Second

// Hasten gives a resume no more patience for having found a copy.
func (pr *proposer) Hasten(now mono.Time, h *Holder) {
	h.hasty = true
	pr.timer.driveBy(now)
}

func (pr *proposer) patience(now mono.Time, h *Holder) time.Duration {
	c := h.claim
	if c != nil && c.postponed && !h.refused {
		return 0 // a refusal is what has the client restate its value
	}
	if !h.established && (h.born != 0 || h.cell.size > 2) && pr.longCutOff(now, h) { // one of a pair may yet answer a resume
		return guessAfter // so that a newcomer tries another region
	}
	if c == nil || h.born != 0 || h.established || c.best.liveAt(c.age) && !h.hasty || c.rival != (epoch{}) {
		return Timeout
	}
	cutOff, able := 0, 0
	for i, member := range h.cell.Members() {
		switch p := pr.peers.byID[member]; {
		case p != nil && p.cutOffAt >= c.began:
			cutOff++
		case c.heard&(1<<i) == 0:
			return Timeout // it may only be slow
		case c.unsure&(1<<i) == 0:
			able++
		}
	}
	switch {
	case cutOff == int(h.cell.size) && h.cell.count(pr.roster.hasLeft) == 0: // or else last copies may come
		return guessAfter
	case cutOff == 0 || able >= h.cell.majority():
		return Timeout // only disks or merges are awaited
	}
	return blindTimeout
}

// claim is the first phase: a majority promises the holder's epoch and tells what it holds.
type claim struct {
	began     mono.Time
	confirmed mono.Time      // the holder, before that
	held      epoch          // under which the holder has written, if this is not its first claim
	rival     epoch          // for whom the holder stands back, if it does
	buried    [MaxCell]epoch // the rival whose tombstone each member has saved
	best      entry
	age       age            // the highest among those who answered
	horizon   age            // likewise
	heard     uint8          // a bit for each member that has told what it holds
	unsure    uint8          // and for each whose word did not count yet, when it last did
	able      uint8          // and for each whose word then counted, or was about to
	closed    uint8          // and for each that has shown a tombstone
	paves     bool           // see pave
	promises  [MaxCell]entry // what each member held, by its latest answer that counted
	ages      [MaxCell]age   // and its age then
	postponed bool           // it waits for its client: see judge
	offered   entry
	inherited inheritance
}

// value copies the best value, which a better one would overwrite.
func (c *claim) value() Value { return Value{c.best.value.Rank, bytes.Clone(c.best.value.Data)} }

// mayMissAnEnd reports whether the cell has had time to forget a tombstone, since it last confirmed the holder.
func (c *claim) mayMissAnEnd(now mono.Time) bool { return now.Sub(c.confirmed) > Retention-Lease }

func (pr *proposer) startClaim(now mono.Time, h *Holder) {
	h.claim, h.round = &claim{began: now, confirmed: h.confirmed}, round{}
	if h.entry.version > 0 {
		h.claim.held = h.entry.epoch
	}
	pr.ask(now, h)
}

// offer gives the best value so far to a holder that has none of its own.
func (h *Holder) offer() {
	c := h.claim
	if h.born == 0 && !h.established && c.best.liveAt(c.age) && c.best.value.Rank >= h.floor && c.best.newerThan(&c.offered) {
		c.offered = c.best
		h.events.Found(c.value())
	}
}

// adopt ends a claim. What was found is written back under the new epoch before it is reported, so
// that no later holder finds less. If nothing was found, a tombstone is, for the same reason.
func (pr *proposer) adopt(now mono.Time, h *Holder) {
	c := h.claim
	c.best, c.age = entry{}, 0 // an answer that no longer counts may be from before a loss of disks
	for member, vote := range h.round.votes {
		if vote.answered != 0 && vote.answered >= h.round.floor {
			c.best.absorb(&c.promises[member])
			c.age = max(c.age, c.ages[member])
		}
	}
	switch {
	case pr.awaitsLastCopies(now, h):
		return
	case h.led():
		pr.follow(now, h)
		return
	case c.best.void():
	case c.held != (epoch{}) && c.best.epoch.displaces(c.held):
		pr.close(h, ErrSuperseded) // the rival has written
		return
	case c.held == (epoch{}) && h.entry.epoch.yieldsTo(c.best.epoch):
		pr.standBackFor(now, c, c.best.epoch) // a merge has carried this bid to a member that had promised the rival
		return
	}
	if h.entry.forwards() && c.mayMissAnEnd(now) {
		h.entry.value.Data = slices.Concat(guard, h.entry.value.Data)
	}
	h.offer()
	pr.judge(now, h)
}

// endClaim makes the holder's value, and the outcomes of its operations, agree with what it goes on from, unless it is gone.
func (pr *proposer) endClaim(now mono.Time, h *Holder, found Value, gone error) {
	c := h.claim
	if gone == nil && h.born == 0 && !h.established && h.events.Confirmed != nil {
		h.events.Confirmed(found)
	}
	if !h.entry.ended && (!h.wrote || h.entry.value.Rank < found.Rank) {
		h.entry.value = found
	}
	if gone == nil && c.best.epoch.counter < h.entry.epoch.counter && h.cell.count(pr.roster.departed) > 0 {
		h.outdates = c.best.epoch.counter
	}
	h.saved = found
	h.entry.version++
	h.claim, h.round = nil, round{}
	pr.ask(now, h)
	for i := range h.operations {
		op := &h.operations[i]
		op.since = h.round.since
		switch {
		case op.verb == end || op.err != nil:
		case gone != nil:
			op.err = gone
		case op.written && op.value.Rank >= found.Rank:
		case op.verb == write:
			op.value, op.err = found, ErrOutranked
		default:
			op.value = found
		}
	}
}

func (pr *proposer) onRefused(now mono.Time, p *peer, m *message) {
	h := pr.holders.get(m.key)
	if h == nil {
		return
	}
	rival, member := m.promised, slices.Index(h.cell.Members(), p.id)
	yields := h.claim != nil && h.entry.epoch.yieldsTo(rival)
	switch r := &h.round; {
	case member < 0 || !yields && rival.compare(h.entry.epoch) <= 0:
	case rival.counter > h.entry.epoch.counter:
		pr.close(h, ErrSuperseded)
	case h.claim != nil && (yields || !h.established):
		pr.standBackFor(now, h.claim, rival)
		if c := h.claim; m.last && rival == c.rival {
			c.buried[member] = rival
			if len(slices.DeleteFunc(slices.Clone(c.buried[:]), func(e epoch) bool { return e != rival })) >= h.cell.majority() {
				pr.endings.setBit(h.name)
				pr.close(h, ErrEnded)
			}
		}
	default:
		if r.rivals&(1<<member) == 0 {
			r.rivals, r.waitsSince = r.rivals|1<<member, now
		}
		if rival.compare(r.rival) > 0 {
			r.rival = rival
		}
		if r.rival.displaces(h.entry.epoch) && int(h.cell.size)-bits.OnesCount8(r.rivals) < h.cell.majority() {
			pr.close(h, ErrSuperseded)
		}
	}
}
