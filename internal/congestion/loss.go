package congestion

import (
	"math"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Random loss and a link that overflows look alike in any average, but not to a train: a link that has
// no room cuts it off, and random loss does not. So losses only raise a doubt, and a train settles it.
const (
	// Losses raise a doubt when lossRuns more runs of them have come than are excused, over at least lossSpan.
	lossRuns = 4
	lossSpan = 60 * millisecond
	// Unless they are plainLoss of the packets, twice as many runs are needed.
	plainLoss = 0.15
	// A dense or lossy stream has more chances. It needs one more run for each runRate of it, and each runExcuse.
	runRate   = 4 * units.Mbps
	runExcuse = 0.1
	// Each arrival excuses leastExcuse of a run. After a false alarm that is twice what it was, or twice what has been seen,
	// up to mostExcuse, and
	// it fades with the time constant excuseMemory.
	leastExcuse  = 0.02
	mostExcuse   = 0.25
	excuseMemory = time.Minute
	// usualBucket is the depth, in bytes, up to which a policer is looked for before it has dropped anything.
	usualBucket = 192 << 10
	maxTailRate = 1000 * units.Mbps
)

// losses follows the runs of lost packets. It is a CUSUM test.
type losses struct {
	next        int64   // the first packet that has not been counted
	runs        float64 // beyond those that are excused
	first, last int64   // the losses since runs was zero
	excuse      float64 // beyond leastExcuse, at excusedAt
	excusedAt   mono.Time
}

func (l *losses) excused(now mono.Time) float64 {
	return leastExcuse + l.excuse*math.Exp(-float64(now.Sub(l.excusedAt))/float64(excuseMemory))
}

// count reads the packets that have been reported since it was last called.
func (l *losses) count(now mono.Time, h *history, most float64) {
	excuse := l.excused(now)
	for i := max(l.next, h.oldest+1); i <= h.newest; i++ {
		switch packet := h.at(i); {
		case packet.probe || packet.fate == unreported:
		case packet.fate != lost:
			l.runs = max(0, l.runs-excuse)
		case l.runs == 0:
			l.runs, l.first, l.last = 1, i, i
		default:
			if l.last = i; h.at(i-1).fate != lost {
				l.runs = min(l.runs+1, most)
			}
		}
	}
	l.next = max(l.next, h.newest+1)
}

// restart forgets the losses so far, and those among the packets in flight.
func (l *losses) restart(h *history) { l.runs, l.next = 0, h.next }

// acquit takes the losses so far for random ones.
func (l *losses) acquit(now mono.Time, h *history, alarmed bool) {
	var runs, arrivals float64
	for i := h.oldest + 1; i <= h.newest; i++ {
		if packet := h.at(i); packet.fate == arrived {
			arrivals++
		} else if packet.fate == lost && !packet.probe && h.at(i-1).fate != lost {
			runs++
		}
	}
	excuse := l.excused(now)
	if alarmed {
		excuse *= 2
	}
	l.excuse, l.excusedAt = min(max(excuse, 2*runs/max(1, arrivals)), mostExcuse)-leastExcuse, now
}

// heedLosses doubts the link if it loses more than is excused.
func (e *Estimator) heedLosses(now mono.Time, lost bool) {
	l, h := &e.losses, &e.history
	if !lost && l.runs == 0 {
		l.next = max(l.next, h.newest+1)
		return
	}
	enough := lossRuns - 1 + leastExcuse + float64(e.demand.Used/runRate) + math.Floor(l.excused(now)/runExcuse)
	l.count(now, h, 2*enough)
	first := h.firstLoss(l.first, l.last)
	if l.runs < enough || l.last < h.oldest || h.at(l.last).sent-h.at(first).sent < lossSpan || e.check.overflow {
		return
	}
	if h.lossShare(first, l.last) >= plainLoss || l.runs >= 2*enough-1 {
		e.doubtOverflow(now, h.passedRate(first, l.last))
	}
}

// firstLoss is the first of the packets in a range that was lost within a window of the last.
func (h *history) firstLoss(first, last int64) int64 {
	first = max(first, h.oldest)
	for first < last && (h.at(first).fate != lost || h.at(last).sent-h.at(first).sent > windowSpan) {
		first++
	}
	return first
}

// lossShare is the share that was lost of the packets between two.
func (h *history) lossShare(first, last int64) float64 {
	missing := 0
	for i := first + 1; i < last; i++ {
		if h.at(i).fate == lost {
			missing++
		}
	}
	return float64(missing) / float64(max(1, last-first-1))
}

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

// readOverflowCheck lowers the estimate if the link has had no room for two trains. One will do if it
// has met a full queue, or if it finds a known bucket a little slower than was thought.
func (e *Estimator) readOverflowCheck(now mono.Time, train *bucketTrain) {
	c, h, head, tail := &e.check, &e.history, &train.head, &train.tail
	queued := (tail.overflowed() || train.confirms()) && train.queued(tail.most)
	// The head has met a bottleneck, but was too short to measure it.
	hinted := head.refused || head.steps >= fewSteps && head.slope < min(thinRate, e.settledRate()/2)
	if c.unprompted {
		e.survey.proved = max(e.survey.proved, head.proved)
	}
	switch depth := 2 * e.prober.size(); {
	case (train.full() || train.confirms()) && c.proved != 0, train.precise() && (queued || train.full() && c.before.known() && tail.most > e.capacity.Times(badNews)):
		rate := max(train.rate(), min(c.proved, tail.most.Times(goodNews)))
		if queued && head.spaced && head.slope < e.settledRate().Times(goodNews) { // a run of random loss in the tail cannot lower this
			rate = max(rate, head.proved)
		}
		if c.proved != 0 && e.bucket.fullAt >= h.oldest {
			rate = max(rate, min(tail.most, h.passedRate(e.bucket.fullAt, tail.last)))
		}
		known, latest, estimate := c.before, e.prober, e.capacity
		switch e.lower(now, rate); {
		case queued:
			e.bucket, e.holds = bucket{}, max(head.waited, tail.waited)
		case known.known(): // this train has taken the turn of the next
			e.bucket.fill(h, tail.last, e.capacity, known.depth)
			e.bucket.small, e.prober = known.small || train.small(latest.room), latest
		default:
			e.takeForBucket(tail.last)
			e.bucket.small = train.small(latest.room)
		}
		// A queue that holds less than one large packet drops the small ones that follow it, at any pace.
		if estimate != 0 && rate >= estimate.Times(shallowPace) && rate.Bytes(shallowQueue.duration()) < maxProbeBytes {
			e.losses.acquit(now, h, true)
		}
	case train.full():
		c.proved, c.caution, e.prober.soonAt = train.rate(), train.rate().Times(shallowPace), now
		e.bucket.fill(h, tail.last, tail.most, depth)
	case c.repeats < checkRepeats && (c.proved != 0 || tail.overflowed() || tail.unheard || head.unheard || hinted && !head.spaced):
		if c.repeats, e.prober.soonAt = c.repeats+1, now; !tail.unheard { // a lost report is no reason for a longer head
			e.bucket.depth = depth
		}
		if tail.overflowed() {
			c.caution = min(c.caution, max(tail.most, minCapacity))
		} else if tail.passed() {
			e.bucket.passed++
		}
	default:
		alarmed := !c.unprompted
		e.endCheck()
		e.losses.restart(h)
		if rate := max(head.proved, head.slope.Times(shallowMargin)); head.spaced && rate < e.settledRate().Times(badNews) {
			e.lower(now, rate)
		} else {
			e.losses.acquit(now, h, alarmed)
		}
		if e.bucket.known() && tail.passed() && e.demand.Next != 0 { // it may have gone
			e.prober.soonAt = now
		}
	}
}
