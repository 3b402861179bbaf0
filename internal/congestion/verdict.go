package congestion

import (
	"math"

	"trunkline/internal/base/units"
)

const (
	// standingQueue is the wait that every packet of a window must have had. Jitter and pauses delay
	// many packets, but not all of them.
	standingQueue = 20 * millisecond
	// shortestPause is the gap within a burst from which a process is taken to have been paused.
	shortestPause = 8 * millisecond
	// longestPacket is how long a link of 100 kbps takes over a large packet.
	longestPacket = 100 * millisecond
	// someLoss is the share, and fewLosses the count, from which a window is worth measuring.
	someLoss  = 0.02
	fewLosses = 4
	// shallowMargin covers the error of a train rate, which a shallow queue would not absorb.
	shallowMargin = 0.96
	// A link is checked if it seems slower than thinRate. Keyframes seldom overflow a faster one.
	thinRate = 20 * units.Mbps
	// fewPairs is how many pairs of packets give a rough train rate, and manyPairs a sure one.
	fewPairs  = 4
	manyPairs = 20
)

// busyRate is the rate of a link that was never idle. Packets lost at random have used the link,
// which the gaps between neighbours show.
func (w *window) busyRate() units.Rate {
	rate := w.delivered.rate()
	if w.adjacent.count < fewPairs {
		return rate
	}
	return min(max(rate, w.adjacent.rate()), rate.Times(1/(1-min(w.lossShare(), w.usualLoss+someLoss))))
}

// trainsPass reports whether bursts crossed the link at more than rate.
func (w *window) trainsPass(rate units.Rate) bool {
	return w.train.count >= fewPairs && w.train.rate() > rate
}

// evenlySpaced reports whether bursts came out as a bottleneck leaves them. Jitter and pauses
// stretch bursts too, but then most of their packets arrive in bunches.
func (w *window) evenlySpaced(pairs int) bool {
	if w.train.count < pairs || int64(w.longest-shortestPause)*int64(w.train.count) > 3*w.train.time {
		return false
	}
	count := float64(w.train.count)
	belowChance := count/2 - 2*math.Sqrt(count) // by four standard deviations
	return float64(w.bunched) <= min(max(0.2*count, belowChance), 0.3*count) && w.stretched()
}

// stretched reports whether bursts arrived more slowly than they were sent.
func (w *window) stretched() bool { return w.train.rate() < w.trainSent.rate().Times(0.97) }

// saturated reports whether a queue stood all through the window, in front of a link that was busy.
// Behind a route that has merely become longer, packets still arrive spaced as they were sent.
func (w *window) saturated() bool {
	ownTime := micros(w.delivered.time / int64(w.delivered.count)) // a packet's delay includes it
	least := standingQueue + ownTime
	// Heavy jitter that keeps the order delays all of a dense stream, and leaves it in bunches.
	if 4*w.bunched > 3*w.train.count && w.lossShare() < w.usualLoss+2*someLoss {
		least += standingQueue
	}
	return w.queue >= least && !w.stalled() && !w.idle() && !w.trainsPass(w.busyRate().Times(1.2)) &&
		(w.train.count < fewPairs || w.stretched())
}

// idle reports whether packets arrived spaced as they were sent, and not by their sizes. Heartbeats alone are
// spaced both ways at once, and are too few to fill any link.
func (w *window) idle() bool {
	return w.delivered.rate() < minCapacity && (w.offered.rate() < minCapacity || w.lossShare() < heavyLoss) ||
		w.adjacent.count >= fewPairs && 3*w.offIdle < w.offBusy && 4*w.offBusy > w.adjacent.time
}

// stalled reports whether one gap is much of the window. A machine on the way has stood still then,
// which a busy link does not.
func (w *window) stalled() bool {
	return w.stall > longestPacket && 3*int64(w.stall) > w.delivered.time
}

// longerRoute reports whether every packet was late on a link that was mostly idle.
func (w *window) longerRoute() bool {
	return w.queue >= standingQueue && (w.idle() || w.train.count >= manyPairs && w.trainsPass(2*w.delivered.rate()))
}

// trainRate is the rate at which bursts crossed the link. Where there are enough gaps, the longest
// is left out: it may be a pause.
func (w *window) trainRate() units.Rate {
	if w.train.count < manyPairs/2 {
		return w.train.rate()
	}
	return rateOf(w.train.bytes-w.train.bytes/w.train.count, w.train.time-int64(w.longest))
}

// spacedOut gives the capacity of a link that has spread bursts out, if that is well below the pace.
// So a thin link, or an estimate that is far too high, is found before a keyframe overflows it.
func (w *window) spacedOut() (capacity units.Rate, ok bool) {
	rate := w.trainRate()
	capacity = max(rate.Times(shallowMargin), w.delivered.rate())
	if w.wary && rate < min(releaseRate, w.pacing/2) {
		return capacity, w.evenlySpaced(waryPairs)
	}
	if w.lost >= fewLosses && w.lossShare() >= someLoss {
		return capacity, w.evenlySpaced(manyPairs) && rate < w.pacing.Times(shallowMargin)
	}
	return capacity, w.paced() && w.evenlySpaced(2*manyPairs) && rate < w.pacing.Times(0.88)
}

// seemsThin gives the rate of a link that may be thinner than is known, from packets that left back to back.
// Jitter alone leaves over half of them in bunches, and most of those that are deep in a burst.
func (w *window) seemsThin() (rate units.Rate, ok bool) {
	switch {
	case !w.wary && !w.paced() || !w.stretched():
		return 0, false
	case w.deep.count >= manyPairs && 4*w.deepSteps >= w.deep.count && 3*int64(w.longest) < w.deep.time:
		rate = w.deep.rate()
	case w.train.count >= waryPairs && 5*w.bunched <= 2*w.train.count:
		rate = w.trainRate()
	default:
		return 0, false
	}
	return rate, rate < min(thinRate, w.pacing.Times(badNews*badNews))
}
