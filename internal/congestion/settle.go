package congestion

import (
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// A run of random loss seldom takes the last longCut packets of a head.
	longCut = 8
	// A head that has waited surelySlow has met more than the usual jitter.
	surelySlow = 2 * shallowQueue
)

// settleCheck lowers the estimate, orders another train, or ends the doubt.
func (e *Estimator) settleCheck(now mono.Time, train *bucketTrain) {
	c, head, tail := &e.check, &train.head, &train.tail
	if c.cause == suspicion {
		e.survey.proved = max(e.survey.proved, head.proved)
	}
	if c.cutHeads++; !head.refused || e.prober.head-head.length < longCut {
		c.cutHeads = 0
	}
	if !tail.passed() && head.proved < 2*c.guess {
		c.failures++
	}
	switch rate, timed := train.timedRate(); {
	case e.bearsOut(train):
		e.acquit(now, train)
	case e.convicts(train):
		e.takeOverflow(now, train)
	case timed && rate < e.settledRate().Times(badNews):
		e.lower(now, rate)
	case c.cutHeads > checkRepeats && c.cause != suspicion: // its tails left too unevenly to give a rate
		rate := max(c.guess, c.proved)
		e.lower(now, rate)
		e.takeForBucket(e.history.newest)
	case c.failures > checkRepeats && c.cause == slowTiming: // only a train that gets through clears a link
		e.lower(now, min(max(c.guess, e.history.deliveredRate()), e.settledRate()))
	case train.full():
		c.proved, c.policed, e.prober.soonAt = train.rate(), train.precise() && tail.waited < shallowQueue, now
		next := tail.most
		if c.caution = c.proved.Times(shallowPace); !train.precise() { // too few got through to trust it
			next = max(next, min(c.guess, 3*next))
			c.caution = next.Times(shallowPace)
		}
		e.bucket.fill(&e.history, tail.last, next, 2*e.prober.size())
	case tail.unheard || c.repeats < checkRepeats && (c.proved != 0 || train.unclear(e.settledRate()) || c.seemsRight(head, e.settledRate())):
		e.repeatCheck(now, tail)
	default:
		e.acquit(now, train)
	}
}

// seemsRight reports whether a head was as slow as the delays had suggested, though jitter hid its spacing.
func (c *check) seemsRight(head *trainResult, pace units.Rate) bool {
	return c.cause == slowTiming && !head.spaced && head.waited >= surelySlow && head.proved < min(2*c.guess, pace/2)
}

// acquit ends a doubt, and makes its cause count for less.
func (e *Estimator) acquit(now mono.Time, train *bucketTrain) {
	c := e.check
	e.endCheck()
	switch {
	case c.cause != slowTiming:
		e.losses.restart(&e.history)
		e.losses.acquit(now, &e.history, c.cause == manyLosses)
	case c.took == 0:
		e.check.gap = min(2*max(c.gap, checkGap), maxCheckGap)
	case e.capacity == 0:
		e.sounding.jitter = float64(min(c.took, mostJitter))
	}
	// The train may have shown that the link is wider than its estimate.
	if e.bucket.known() && train.tail.passed() && e.demand.Next != 0 ||
		!e.bucket.known() && e.capacity != 0 && train.head.proved > e.capacity.Times(goodNews) {
		e.prober.soonAt = now
	}
}

// bearsOut reports whether a first train has found a link with a queue as wide as its estimate.
func (e *Estimator) bearsOut(train *bucketTrain) bool {
	c, tail := &e.check, &train.tail
	return e.capacity != 0 && c.proved == 0 && !c.before.known() && tail.overflowed() && train.precise() && tail.least >= e.capacity.Times(shallowPace)
}

// convicts reports whether the link has had no room for two trains. One will do if it has met a full
// queue, or if it finds a known bucket a little slower than was thought.
func (e *Estimator) convicts(train *bucketTrain) bool {
	c := &e.check
	if c.proved != 0 && (train.full() || train.fullQueue()) {
		return true
	}
	return train.precise() && (train.fullQueue() || train.full() && c.before.known() && train.tail.most > e.capacity.Times(badNews))
}

// takeOverflow lowers the estimate to what got through.
func (e *Estimator) takeOverflow(now mono.Time, train *bucketTrain) {
	h, head, tail := &e.history, &train.head, &train.tail
	c, latest, estimate := e.check, e.prober, e.capacity
	rate := max(train.rate(), min(c.proved, tail.most.Times(goodNews)))
	if c.proved != 0 && e.bucket.fullAt >= h.oldest {
		rate = max(rate, min(tail.most, h.passedRate(e.bucket.fullAt, tail.last)))
	}
	if timed, ok := train.timedRate(); ok && train.fullQueue() && timed < e.settledRate().Times(goodNews) {
		rate = timed // a run of random loss in the tail cannot lower this
	}
	switch e.lower(now, rate); {
	case train.fullQueue():
		e.bucket, e.holds = bucket{}, max(head.waited, tail.waited)
		if estimate != 0 && rate > estimate.Times(badNews) {
			e.prober = latest // it has taken the turn of the next trains
		}
	case c.before.known(): // this train has taken the turn of the next
		e.bucket.fill(h, tail.last, e.capacity, c.before.depth)
		e.bucket.small, e.bucket.policer, e.prober = c.before.small || train.small(latest.room), train.policed(), latest
	default:
		e.takeForBucket(tail.last)
		e.bucket.small, e.bucket.policer = train.small(latest.room), train.policed()
	}
}

func (e *Estimator) repeatCheck(now mono.Time, tail *tail) {
	c := &e.check
	if e.prober.soonAt = now; !tail.unheard { // a train whose report was lost does not count
		c.repeats, e.bucket.depth = c.repeats+1, 2*e.prober.size()
	}
	if c.cause == slowTiming && !tail.unheard {
		e.bucket.depth /= 3
	}
	if c.cause == slowTiming { // a queue that has emptied has all its room again
		e.bucket.room = e.bucket.depth
	}
	if tail.overflowed() {
		c.caution = min(c.caution, max(tail.most, minCapacity))
	} else if tail.passed() && c.cause != slowTiming {
		e.bucket.passed++
	}
}
