package quorum

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A record runs out if its holder is cut off from a cell that runs on. If the client has stayed meanwhile, on that
// relay or on several, its latest holder goes on alone, and copies the session to a new key.

// Stayed says that a resume's client was connected lately, and that its cell has confirmed none of its holders for this long.
func (h *Holder) Stayed(unconfirmed time.Duration) {
	h.stayed, h.renewed = true, h.renewed.Add(-unconfirmed)
}

// Unconfirmed returns since when no majority has renewed the record that the client's token names, as far as the holder knows.
func (h *Holder) Unconfirmed() mono.Time {
	if h.former != nil {
		return h.former.renewed
	}
	return h.renewed
}

// wasCutOff reports whether a resume's record may have run out for no fault of its client.
func (h *Holder) wasCutOff(now mono.Time) bool {
	return h.stayed && !h.established && now.Sub(h.Unconfirmed()) >= Lease/2
}

// recent reports whether the best write ran out so lately that no later one, and no tombstone, can have been forgotten.
func (c *claim) recent() bool {
	return c.best.version > 0 && c.age < c.best.expires+ageOf(Retention-2*Lease)
}

// mayYetOutlive reports whether a resume that has found no live record must wait for its client: to show that it has
// not given this resume up, or to restate what the cell has forgotten, which it does once it is refused.
func (h *Holder) mayYetOutlive(now mono.Time) bool {
	c := h.claim
	return (h.wasCutOff(now) || h.stayed && !h.established && c.recent()) && !h.entry.ended && !c.best.ended && (!h.inUse || now.Sub(c.began) < 2*Timeout)
}

// goOnAlone ends a claim whose record is of no more use, and has the holder's value copied.
func (n *Node) goOnAlone(now mono.Time, h *Holder) {
	h.mayHaveEnded = !h.established || h.claim.mayMissAnEnd(now)
	h.abandoned = !h.claim.best.void()
	n.endClaim(now, h, true, nil)
	h.lose()
}

// outlives reports whether a holder goes on though its record has run out, or is void. Its client has stayed, and only the
// cell was away. The record itself is not revived, since a tombstone of it may have been forgotten.
func (h *Holder) outlives(now mono.Time) bool {
	c, had := h.claim, h.established || h.born != 0
	switch {
	case !h.inUse || h.entry.ended || c.best.ended && !c.best.void():
		return false
	case c.best.void():
		return had
	case h.stayed && (c.recent() || h.wrote && now.Sub(h.Unconfirmed()) >= Retention-Lease):
		return true
	}
	waited := now.Sub(c.confirmed) // since the resume, or since an earlier claim of it was answered
	if !had && c.best.version == 0 {
		return h.wrote && waited >= Retention-Lease // until then, a record that was live when the claim began is still kept
	}
	return had || waited >= Timeout && !c.postponed
}
