package quorum

import "trunkline/internal/sys/mono"

// What a holder does depends on what its claim finds, and on whether its client has stayed in the meeting:
//
//	found                        the client has stayed           it has been away
//	an end, or its bit           ended                           ended
//	a live record                goes on from it                 goes on from it
//	a dormant record             goes on from it                 lapses
//	either, below its floor      repairs it                      repairs it
//	nothing that can be trusted  goes on alone, under a new key  lapses
//
// To repair or go on alone, it needs a value from its client or its own memory, and lapses if none comes.
// A lapse leaves a tombstone too, but one that stops only those who could not go on either.

// restateSpan is how long after its start a claim waits for its client's value: time for a refusal, and an answer to that.
const restateSpan = 2 * Timeout

// Stayed says that a resume's client was connected less than a Lease ago.
func (h *Holder) Stayed() { h.stayed = true }

// AtLeast says that a value of this rank has been acknowledged. A resume then takes none that is lower, which only
// disks that were rolled back can give.
func (h *Holder) AtLeast(rank uint64) { h.floor = max(h.floor, rank) }

// attended reports whether the holder's client has stayed, as far as it knows. One that was refused plays meanwhile.
func (h *Holder) attended() bool {
	return h.stayed || h.inUse && (h.established || h.born != 0) || h.refused
}

// selfSufficient reports whether the holder has a value that it can go on from, and a client that has not given it up.
func (h *Holder) selfSufficient() bool {
	return h.inUse && (h.wrote || h.established) && !h.entry.ended && h.entry.value.Rank >= h.floor
}

// final reports whether e is the tombstone of an End.
func (e *entry) final() bool { return e.ended && !e.void() && len(e.value.Data) == 0 }

// lapsed reports whether e is the tombstone of a resume that could not go on: a guard with no way after it.
func (e *entry) lapsed() bool { return e.ended && len(e.value.Data) == len(guard) }

// dormant reports whether the best write has run out, and no member can have forgotten a later one.
func (c *claim) dormant() bool {
	return c.best.version > 0 && !c.best.ended && c.horizon < c.best.expires+ageOf(Retention-2*Lease)
}

// judge acts on what a majority has shown, as the table has it.
func (pr *proposer) judge(now mono.Time, h *Holder) {
	c := h.claim
	found := (c.best.liveAt(c.age) || c.dormant() && h.attended()) && !pr.endings.retiredFor(h, &c.best)
	c.postponed = false
	switch {
	case c.best.final():
		pr.bury(now, h, Value{}, ErrEnded)
	case found && c.best.value.Rank >= h.floor:
		pr.endClaim(now, h, c.value(), nil)
	case h.entry.ended || !found && !h.attended():
		pr.lapse(now, h, c.best.void())
	case found && h.selfSufficient():
		pr.endClaim(now, h, h.entry.value, nil)
	case h.selfSufficient():
		pr.goOnAlone(now, h, true)
	case !h.inUse || now.Sub(c.began) < restateSpan:
		c.postponed = true
		pr.timer.driveBy(now)
	default:
		pr.lapse(now, h, true)
	}
}

// lapse ends a claim that cannot go on. It leaves the way to a copy as it is.
func (pr *proposer) lapse(now mono.Time, h *Holder, lost bool) {
	last, why := Value{Data: guard}, ErrEnded
	if h.claim.best.hasWay() {
		last = h.claim.value()
	}
	if lost {
		why = ErrLost
	}
	pr.bury(now, h, last, why)
}

// bury ends a claim with a tombstone: the holder's own, if it has one.
func (pr *proposer) bury(now mono.Time, h *Holder, last Value, why error) {
	if !h.entry.ended {
		h.entry.ended, h.entry.value = true, last
	}
	pr.endClaim(now, h, Value{}, why)
}

// goOnAlone ends a claim whose record is of no more use, and has the holder's value copied. The record itself is not
// written again: the holder may have been fenced on disks that are lost, and only its own client must find the copy.
func (pr *proposer) goOnAlone(now mono.Time, h *Holder, mayHaveEnded bool) {
	c, value := h.claim, h.entry.value
	if !c.best.ended && c.best.value.Rank > value.Rank {
		value = c.value()
	}
	pr.goOnFrom(now, h, value, mayHaveEnded)
}

func (pr *proposer) goOnFrom(now mono.Time, h *Holder, value Value, mayHaveEnded bool) {
	h.abandoned = !h.claim.best.void()
	pr.endClaim(now, h, value, nil)
	h.lose(mayHaveEnded)
}
