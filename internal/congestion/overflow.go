package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// usualBucket is the depth, in bytes, up to which a policer is looked for before it has dropped anything.
	usualBucket = 192 << 10
	// A run of random loss seldom takes the last longCut packets of a head.
	longCut     = 8
	maxTailRate = 1000 * units.Mbps
)

// doubtOverflow orders a train for a link that seems to drop all beyond a rate, and paces it so meanwhile.
// It takes the place of any other doubt.
func (e *Estimator) doubtOverflow(now mono.Time, rate units.Rate) {
	if e.survey.holding || e.demand.Full == 0 { // a link that stands by would measure what another leaves over
		return
	}
	rate = min(max(rate, minCapacity), e.settledRate())
	depth := rate.Bytes(trainTime / 2)
	if e.capacity == 0 { // it has room to spare for a longer head
		depth = rate.Bytes(windowSpan.duration() / 2)
	}
	e.orderOverflowCheck(now, rate.Times(shallowPace))
	// A bucket that is smaller than a frame passes less of bursts than its rate.
	e.bucket.fill(&e.history, e.losses.last, min(max(rate, e.demand.Used.Times(0.75)), 2*rate), depth)
}

func (e *Estimator) orderOverflowCheck(now mono.Time, caution units.Rate) {
	e.check = check{guess: caution, caution: caution, overflow: true, at: now, gap: e.check.gap, before: e.bucket}
	e.prober, e.survey.next = prober{soonAt: now}, 0
}

// SuspectBucket looks for a policer of about a rate, on a link that has shown no limit. A load within the
// policer's rate shows nothing until a keyframe overflows it.
func (e *Estimator) SuspectBucket(now mono.Time, rate units.Rate) {
	if e.capacity == 0 && !e.Checking() {
		e.searchBucket(now, rate, max(rate, e.history.deliveredRate(), minCapacity).Times(shallowPace))
	}
}

func (e *Estimator) searchBucket(now mono.Time, rate, caution units.Rate) {
	e.orderOverflowCheck(now, caution)
	e.check.unprompted = true
	e.bucket = bucket{rate: min(max(rate, minCapacity), maxTailRate), room: usualBucket, depth: usualBucket, at: microsOf(time.Duration(now))}
}

// Checking reports whether the link is being measured, so that SuspectBucket has to wait.
func (e *Estimator) Checking() bool { return e.updated == 0 || e.survey.holding || e.check.overflow }

// readOverflowCheck lowers the estimate, orders another train, or ends the doubt.
func (e *Estimator) readOverflowCheck(now mono.Time, train *bucketTrain) {
	c, head, tail := &e.check, &train.head, &train.tail
	if c.unprompted {
		e.survey.proved = max(e.survey.proved, head.proved)
	}
	if c.cutHeads++; !head.refused || e.prober.head-head.length < longCut {
		c.cutHeads = 0
	}
	switch rate, timed := train.timedRate(); {
	case e.convicts(train):
		e.takeOverflow(now, train)
	case timed && rate < e.settledRate().Times(badNews):
		e.lower(now, rate)
	case c.cutHeads > checkRepeats && !c.unprompted: // its tails left too unevenly to give a rate
		rate := max(c.guess, c.proved)
		e.lower(now, rate)
		e.takeForBucket(e.history.newest)
	case train.full():
		c.proved, c.policed, e.prober.soonAt = train.rate(), train.precise() && tail.waited < shallowQueue, now
		next := tail.most
		if c.caution = c.proved.Times(shallowPace); !train.precise() { // too few got through to trust it
			next = max(next, min(c.guess, 3*next))
			c.caution = next.Times(shallowPace)
		}
		e.bucket.fill(&e.history, tail.last, next, 2*e.prober.size())
	case tail.unheard || c.repeats < checkRepeats && (c.proved != 0 || train.unclear(e.settledRate())):
		e.repeatOverflowCheck(now, tail)
	default:
		alarmed := !c.unprompted
		e.endCheck()
		e.losses.restart(&e.history)
		e.losses.acquit(now, &e.history, alarmed)
		if e.bucket.known() && tail.passed() && e.demand.Next != 0 { // it may have gone
			e.prober.soonAt = now
		}
	}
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
	c, latest := e.check, e.prober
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
	case c.before.known(): // this train has taken the turn of the next
		e.bucket.fill(h, tail.last, e.capacity, c.before.depth)
		e.bucket.small, e.prober = c.before.small || train.small(latest.room), latest
	default:
		e.takeForBucket(tail.last)
		e.bucket.small = train.small(latest.room)
	}
}

func (e *Estimator) repeatOverflowCheck(now mono.Time, tail *tail) {
	c := &e.check
	if e.prober.soonAt = now; !tail.unheard { // a train whose report was lost does not count
		c.repeats, e.bucket.depth = c.repeats+1, 2*e.prober.size()
	}
	if tail.overflowed() {
		c.caution = min(c.caution, max(tail.most, minCapacity))
	} else if tail.passed() {
		e.bucket.passed++
	}
}
