package congestion

import "trunkline/internal/units"

const (
	// standingQueue is the wait that every packet of a window must have had. Jitter and pauses delay
	// many packets, but not all of them.
	standingQueue = 20 * millisecond
	// heavyLoss is well above any random loss that a usable link has.
	heavyLoss = 0.22
	// someLoss is the loss from which a window is worth measuring.
	someLoss = 0.02
	// fewPairs is how many pairs of packets give a rough train rate, and manyPairs a sure one.
	fewPairs  = 4
	manyPairs = 20
)

// busyRate is the rate of a link that was never idle. Packets lost at random have used the link,
// which the gaps between neighbours show; they are too few to trust when most were lost.
func (w *window) busyRate() units.Rate {
	rate := w.delivered.rate()
	if w.adjacent.count < manyPairs || w.lossShare() > heavyLoss {
		return rate
	}
	return min(max(rate, w.adjacent.rate()), rate.Times(1/(1-w.lossShare())))
}

// trainsPass reports whether bursts crossed the link at more than rate.
func (w *window) trainsPass(rate units.Rate) bool {
	return w.train.count >= fewPairs && w.train.rate() > rate
}

// evenlySpaced reports whether bursts came out as a bottleneck leaves them. Jitter and pauses
// stretch bursts too, but then most of their packets arrive in bunches.
func (w *window) evenlySpaced(pairs int) bool {
	return w.train.count >= pairs && 5*w.bunched <= w.train.count &&
		w.train.rate() < w.trainSent.rate().Times(0.95)
}

// saturated reports whether a queue stood all through the window, in front of a link that was busy.
// Behind a route that has merely become longer, bursts still arrive as bursts.
func (w *window) saturated() bool {
	return w.queue >= standingQueue && !w.trainsPass(w.busyRate().Times(1.2))
}

// longerRoute reports whether every packet was late on a link that was mostly idle.
func (w *window) longerRoute() bool {
	return w.queue >= standingQueue && w.train.count >= manyPairs && w.trainsPass(2*w.delivered.rate())
}

// overflowed gives the capacity of a link whose queue is too shallow to stand, or too shallow for
// bursts. Loss alone is never enough: the spacing of what arrived must show a bottleneck.
func (w *window) overflowed() (capacity units.Rate, ok bool) {
	offered, loss := w.offered.rate(), w.lossShare()
	switch {
	case w.lost < 4 || loss < someLoss:
		return 0, false
	case w.evenlySpaced(manyPairs), loss >= heavyLoss && w.lossRuns >= 4 && w.evenlySpaced(fewPairs):
		return max(w.train.rate(), w.delivered.rate()), true
	case loss >= heavyLoss && w.lossRuns >= 8 && !w.trainsPass(offered):
		return w.delivered.rate(), true
	default:
		return 0, false
	}
}
