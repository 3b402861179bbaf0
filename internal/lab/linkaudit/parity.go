package linkaudit

import (
	"time"

	"trunkline/internal/lab/audit"
)

// In any paritySpan, a way's parity may be half its media bytes, twice the bytes that it dropped, and parityAllowance.
const (
	paritySpan      = 10 * time.Second
	parityAllowance = 50_000
)

// These bound an office's line too.
const (
	ParitySpan   = paritySpan
	MaxCopyShare = maxCopyShare
)

// MostParity is how many bytes of it may go with so many of media, and so many that were dropped.
func MostParity(media, dropped int64) int64 { return media/2 + 2*dropped + parityAllowance }

// parityBudget holds the bytes of one way over the last paritySpan.
type parityBudget [paritySpan / sliceLength]parityBytes

type parityBytes struct{ media, parity, dropped int64 }

// judgeParity judges the paritySpan that ends now. One that breaks the promise is not counted again.
func (a *Auditor) judgeParity(w *way) {
	now := &w.slices[slicesPerSecond-1]
	w.budget[a.slice%len(w.budget)] = now.parityBytes
	var sum parityBytes
	for _, slice := range &w.budget {
		sum.media, sum.parity, sum.dropped = sum.media+slice.media, sum.parity+slice.parity, sum.dropped+slice.dropped
	}
	allowed := MostParity(sum.media, sum.dropped)
	a.figures.ParityBudgetUsedMax = max(a.figures.ParityBudgetUsedMax, float64(sum.parity)/float64(allowed))
	if sum.parity > allowed && a.now.Sub(w.overspentAt) >= paritySpan {
		w.overspentAt = a.now
		a.promises[audit.OneCopy].Violate("%s: in the 10 s up to here, trunk %s>%s carried %d bytes of parity, for %d of media and %d that it dropped; %d are allowed",
			a.stamp(a.now), w.From, w.To, sum.parity, sum.media, sum.dropped, allowed)
	}
}
