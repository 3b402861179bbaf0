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

// blindTimeout is the Timeout of a resume that has found nothing. Its client has no media until it is
// refused and restates its view, and must play again within three seconds.
const blindTimeout = time.Second

func (n *Node) patience(h *Holder) time.Duration {
	c := h.claim
	if c == nil || h.born != 0 || h.established || c.best.liveAt(c.age) {
		return Timeout
	}
	for _, member := range h.cell.Members() {
		if p := n.peerByID[member]; p == nil || p.cutOffAt < c.began {
			return blindTimeout
		}
	}
	return guessAfter // no path leads to any copy
}

// claim is the first phase: a majority promises the holder's epoch and tells what it holds.
type claim struct {
	began       mono.Time
	outbidUntil mono.Time // a rival with the same counter is outbid only while the client is waiting
	held        epoch     // under which the holder has written, if this is not its first claim
	contestAt   mono.Time // set while the holder stands back
	rival       epoch     // for whom
	best        entry
	age         age // the highest among those who answered
	offered     entry
}

// value copies the best value, which a better one would overwrite.
func (c *claim) value() Value { return Value{c.best.value.Rank, bytes.Clone(c.best.value.Data)} }

func (n *Node) outbid(rival epoch) epoch {
	return epoch{counter: rival.counter, bid: (rival.bid>>32+1)<<32 | uint64(n.config.Random.Uint32())}
}

func (n *Node) startClaim(now mono.Time, h *Holder) {
	h.claim, h.round = &claim{began: now}, round{}
	if h.entry.version > 0 {
		h.claim.held = h.entry.epoch
	}
	n.ask(now, h)
}

// offer gives the best value so far to a holder that has none of its own.
func (h *Holder) offer() {
	c := h.claim
	if h.born == 0 && !h.established && c.best.liveAt(c.age) && c.best.newerThan(&c.offered) {
		c.offered = c.best
		h.events.Found(c.value())
	}
}

// adopt ends a claim. What was found is written back under the new epoch before it is reported, so
// that no later holder finds less. If nothing was found, a tombstone is, for the same reason.
func (n *Node) adopt(now mono.Time, h *Holder) {
	if c := h.claim; c.held != (epoch{}) && c.best.epoch.compare(c.held) > 0 {
		n.close(h, ErrSuperseded) // the rival has written, so it was not given up
		return
	}
	h.offer()
	found, live := h.claim.best.value, h.claim.best.liveAt(h.claim.age)
	switch {
	case !live:
		h.entry.ended, h.entry.value = true, Value{}
	case !h.entry.ended && (h.entry.version == 0 || h.entry.value.Rank < found.Rank):
		h.entry.value = found
	}
	h.entry.version++
	h.claim, h.round = nil, round{}
	n.ask(now, h)
	for i := range h.operations {
		op := &h.operations[i]
		op.since = h.round.since
		switch {
		case op.verb == end || op.err != nil:
		case !live:
			op.err = ErrEnded
		case op.written && op.value.Rank >= found.Rank:
		case op.verb == write:
			op.value, op.err = found, ErrOutranked
		default:
			op.value = found
		}
	}
}

func (n *Node) onRefused(now mono.Time, p *peer, m *message) {
	h := n.holders.get(m.key)
	if h == nil {
		return
	}
	yields := h.claim != nil && h.entry.epoch.yieldsTo(m.epoch)
	if !yields && m.epoch.compare(h.entry.epoch) <= 0 {
		return
	}
	member := slices.Index(h.cell.Members(), p.id)
	switch {
	case member < 0:
	case m.epoch.counter > h.entry.epoch.counter:
		n.close(h, ErrSuperseded)
	case h.claim != nil && (now < h.claim.outbidUntil || h.inUse && !h.established):
		if yields {
			n.standBackFor(now, h, m.epoch)
			return
		}
		h.entry.epoch, h.round = n.outbid(m.epoch), round{}
		n.ask(now, h)
	default:
		// The rival may be an attempt that its client gave up, and that reached only a minority.
		r := &h.round
		if r.rivals&(1<<member) == 0 {
			r.rivals, r.waitsSince = r.rivals|1<<member, now
		}
		if m.epoch.compare(r.rival) > 0 {
			r.rival = m.epoch
		}
		if int(h.cell.size)-bits.OnesCount8(r.rivals) < h.cell.majority() {
			n.close(h, ErrSuperseded)
		}
	}
}

// InUse says that the holder's client has the token that leads to the next counter. So a rival with
// this one was given up before, and the holder may outbid it at any time.
func (h *Holder) InUse() { h.inUse = true }

// reclaim outbids a rival's promises once the other members have not made a majority for guessAfter.
// It returns when it must next be called.
func (n *Node) reclaim(now mono.Time, h *Holder) mono.Time {
	if !h.inUse || h.round.rivals == 0 || h.detached && !h.leaving {
		return mono.Never
	}
	if due := max(h.round.waitsSince, h.confirmed).Add(guessAfter); now < due {
		return due
	}
	higher := n.outbid(h.round.rival)
	if h.claim == nil {
		n.startClaim(now, h)
	}
	h.entry.epoch, h.round = higher, round{}
	n.ask(now, h)
	return mono.Never
}
