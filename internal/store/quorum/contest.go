package quorum

import (
	"time"

	"trunkline/internal/sys/mono"
)

// Two resumes with one token have one counter, and the one that comes second may be the older: a relay can
// read a join after its client has hung up. So a first bid displaces nobody who has its counter. Its holder
// stands back until its client shows itself, or for standBack, and one that was given up is detached by then.
const (
	standBack = 400 * time.Millisecond
	// standBackPace is how often such a holder looks whether it is in use.
	standBackPace = 10 * time.Millisecond
)

// yieldsTo reports whether e is a first bid, and other is another with its counter.
func (e epoch) yieldsTo(other epoch) bool {
	return e.bid>>32 == 1 && e.counter == other.counter && e != other
}

// standBackFor notes a rival that a first bid has met.
func (n *Node) standBackFor(now mono.Time, h *Holder, rival epoch) {
	c := h.claim
	if c.contestAt == 0 {
		c.contestAt = now.Add(standBack)
	}
	if rival.compare(c.rival) > 0 {
		c.rival = rival
	}
	n.driveBy(now)
}

// contest outbids the rival of a holder that has stood back for long enough. It returns when it must next be called.
func (n *Node) contest(now mono.Time, h *Holder) mono.Time {
	c := h.claim
	switch {
	case c == nil || c.contestAt == 0:
		return mono.Never
	case now < c.contestAt && !h.inUse:
		return min(c.contestAt, now.Add(standBackPace))
	}
	c.contestAt = 0
	if n.seat(h); h.closed == nil {
		h.entry.epoch, h.round = n.outbid(c.rival), round{}
		n.ask(now, h)
	}
	return mono.Never
}
