package quorum

import "trunkline/internal/sys/mono"

// Resumes with one token have one counter, and the one that comes second may be the older: a relay can read a
// join long after its client has hung up. A client keeps to the resume whose answer it has had, and from then on
// uses the next counter. So only a holder that is InUse may displace another with its counter. Any other has a
// first bid, which takes a record that nobody with its counter has, and else stands back for as long as it lives.

// first reports whether e is the bid of a holder that may have been given up.
func (e epoch) first() bool { return e.bid>>32 == 1 }

// yieldsTo reports whether e is a first bid, and other is another with its counter.
func (e epoch) yieldsTo(other epoch) bool {
	return e.first() && e.counter == other.counter && e != other
}

// displaces reports whether e proves that the client of the holder with another epoch is now elsewhere.
func (e epoch) displaces(other epoch) bool {
	return e.counter > other.counter || e.compare(other) > 0 && !e.first()
}

func (pr *proposer) outbid(rival epoch) epoch {
	return epoch{counter: rival.counter, bid: (rival.bid>>32+1)<<32 | uint64(pr.config.Random.Uint32())}
}

// InUse says that the holder's client has had the token that leads to the next counter.
func (pr *proposer) InUse(now mono.Time, h *Holder) {
	h.inUse = true
	if h.active {
		pr.timer.driveBy(now)
	}
}

// standBackFor notes a rival with its counter that a claim has met.
func (pr *proposer) standBackFor(now mono.Time, c *claim, rival epoch) {
	if rival.compare(c.rival) > 0 {
		c.rival = rival
	}
	pr.timer.driveBy(now)
}

// localRival returns the other holder on this relay that has h's key and counter, and is not given up.
// One that is being forwarded is detached, though its client has stayed.
func (pr *proposer) localRival(h *Holder) *Holder {
	other := pr.holders.get(h.key)
	if other != nil && other != h && other.entry.epoch.counter == h.entry.epoch.counter && (!other.detached || other.forwarding) {
		return other
	}
	return nil
}

// contest outbids the rival of a claim, once its holder is in use.
func (pr *proposer) contest(now mono.Time, h *Holder) {
	c := h.claim
	if c == nil || c.rival == (epoch{}) {
		return
	}
	if h.inUse || pr.localRival(h) == nil {
		pr.seat(h)
	}
	if h.inUse && h.closed == nil {
		h.entry.epoch, h.round, c.rival = pr.outbid(c.rival), round{}, epoch{}
		pr.ask(now, h)
	}
}

// reclaim claims again, above any rival, once the members that take the holder's writes have not made a majority
// for guessAfter. It returns when it must next be called.
func (pr *proposer) reclaim(now mono.Time, h *Holder) mono.Time {
	r := &h.round
	if !h.inUse || h.lost || r.rivals|r.strangers == 0 || h.detached && !h.leaving {
		return mono.Never
	}
	if due := max(r.waitsSince, h.confirmed).Add(guessAfter); now < due {
		return due
	}
	higher := pr.outbid(h.entry.epoch)
	if r.rivals != 0 {
		higher = pr.outbid(r.rival)
	}
	if h.claim == nil {
		pr.startClaim(now, h)
	}
	h.entry.epoch, h.round = higher, round{}
	pr.ask(now, h)
	return mono.Never
}
